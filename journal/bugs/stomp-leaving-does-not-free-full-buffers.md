# A STOMP consumer that had filled its tenant's buffers could not leave cleanly

**How it showed.** With `stomp_bytes` at 32 MiB, a client read 83,000 messages from ten durable subscriptions, acknowledged one on each,
and sent DISCONNECT. Some seconds later it got an ERROR with `quota_exceeded`. If it acknowledged none, it had its RECEIPT at once.

**Cause.** A subscription that leaves a [bookmark](../../src/protocol/client/README.md#ranks) waits for the broker's answer, and kept the ids of its
unacknowledged messages meanwhile. Those filled the tenant's buffers, and while they are full the gateway does not read from brokers.
So the tenant stayed slowed until the connection was ended for want of memory.

**Fix.** The ids are forgotten when the bookmark is made, since no ACK can follow it.

**Test.** `Stomp.ASubscriptionThatWaitsForItsBookmarkHoldsNoUnacknowledgedMessages` failed before the fix.

**Cost.** None.

**Found by** a reviewer of the fix for [repeats after a clean DISCONNECT](stomp-acked-messages-repeat-after-clean-disconnect.md).
