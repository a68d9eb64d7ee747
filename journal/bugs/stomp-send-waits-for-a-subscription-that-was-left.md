# A SEND waited for ever behind a subscription that the client had left

**How it showed.** A client resumed a durable `ack:auto` subscription with a backlog, read one message, and sent UNSUBSCRIBE and then SEND,
neither with a receipt. It had no reason to read any more, and the SEND was not published for as long as it did not.

**Cause.** Two fixes met. A closing subscription [waits for its messages to reach the client](stomp-auto-ack-repeats-after-unsubscribe-and-disconnect.md),
and a SEND [waits for a closing subscription's changes](stomp-send-overtakes-a-detached-durable-subscribe.md). Here the change stood behind
messages that had been dropped, so only the end of the subscription would have released the SEND.

**Fix.** A SEND without a receipt does not wait for a subscription that has dropped messages and only awaits its reader.

**Test.** `Stomp.ASendDoesNotWaitForTheClientToReadASubscriptionThatItHasLeft`.

**Cost.** None.

**What is left.** A SEND that asks for a receipt still waits, since its client has to read past those messages to get the receipt. So does one
behind a SUBSCRIBE whose whole backlog has been sent but not read: that change takes effect once the client reads, and the SEND must follow it.
`Stomp.ASendStillWaitsForTheClientToReadABacklogThatWasAllSent` shows this, and is expected to fail.

**Found by** a reviewer of those two fixes.
