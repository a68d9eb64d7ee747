# A durable `ack:auto` subscriber got messages again after UNSUBSCRIBE and DISCONNECT

**How it showed.** On a live feed a client sent UNSUBSCRIBE without a receipt, then DISCONNECT with one, and read until the RECEIPT. Its
next connection got up to a checkpoint's worth of the same messages.

**Cause.** Forwarding stops at such an UNSUBSCRIBE, so the next checkpoint cannot be confirmed. A
[bookmark](stomp-acked-messages-repeat-after-clean-disconnect.md) covers that case, but only ACKs added to it.

**Fix.** A message that needs no ACK is added when it is forwarded. That bookmark is left only once all such messages have reached the
client's machine, and only if the connection is still open and has not failed.

**Test.** `Stomp.MessagesThatNeedNoAckAreBookmarked...`.

**Cost.** The gateway updates a map for each message of a durable subscription. Messages that are on their way at the UNSUBSCRIBE count as
consumed, so a client library that throws them away does not get them again.

**Found by** an independent tester of the clients.
