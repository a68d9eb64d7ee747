# A consumer that resumed still got five ACK receipts a second

**How it showed.** 80 receipts for a resumed backlog took 8.1 s. No release had this bug.

**Cause.** [The earlier fix](stomp-ack-receipts-limit-a-consumer-to-ten-messages-a-second.md) covered only a session with no
unanswered change. Resuming is a change, which waits for the whole backlog's ACKs.

**Fix.** A bookmark never lingers.

**Test.** `ConfirmingEachEvent.ABookmarkIsNotHeldBackByAnUnansweredChange`.

**Cost.** None.

**Found by** an independent test of that fix.
