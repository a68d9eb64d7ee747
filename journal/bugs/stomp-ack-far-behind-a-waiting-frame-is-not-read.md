# An ACK far behind a waiting frame hung its connection

**How it showed.** A STOMP ACK is not read behind 16 MiB of waiting frames, or 64 KiB once the tenant's buffers are half full. If
those frames waited for room that the ACK would free, the connection hung, and the client was told nothing.

**Cause.** TCP gives up a byte only after all before it, and the memory for those is bounded. So some ACK is always out of reach.

**Fix.** A frame that has waited for a minute in that state is refused with `quota_exceeded`. The durable subscription closes at
what was acknowledged, and the client can connect again and acknowledge the rest. The time does not count while the publisher
cannot reach its stream. Keeping the frames on disk was rejected, since a full disk is why they wait.

**Test.** `Stomp.AFrameThatKeepsAcksFromBeingReadIsRefusedInTheEnd`.

**Cost.** The frames behind the refused one are dropped. None has had a RECEIPT. The gateway cannot tell why a change waits, so a
long outage can end such a connection too.

**Found by** independent tests and reviews.
