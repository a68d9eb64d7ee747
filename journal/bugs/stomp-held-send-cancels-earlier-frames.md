# A STOMP SEND that was going to be refused cancelled the frames before it

**How it showed.** A tenant with no right to publish sent three durable SUBSCRIBEs with receipts, and then a SEND. It got one RECEIPT and
the ERROR, although the frames before a refused one are promised their receipts first.

**Cause.** The gateway opens the publisher's name as soon as it sees a SEND behind a frame that waits. If the name was refused, or a later
connection took it, the connection failed there and then, and the frames that were waiting were skipped.

**Fix.** If a publisher ends before it has been given any SEND, the first SEND is refused in its turn.

**Test.** `Stomp.ASendWhoseNameIsRefusedWhileItIsHeldBackDoesNotCancelTheFramesBeforeIt` failed before the fix.

**Cost.** None.

**Found by** a reviewer of the fix for [a SEND behind a SUBSCRIBE](stomp-send-behind-a-subscribe-is-dropped.md).
