# Python's STOMP client lost its first message after a slow `on_connected`

**How it showed.** A listener that worked for two heartbeat intervals before it subscribed never saw its first message.

**Cause.** [The earlier fix](stomp-py-loses-the-message-after-a-burst-of-slow-ones.md) asked which client it was only when it sent
a heartbeat, and cannot tell before SUBSCRIBE.

**Fix.** It asks at each of the client's frames too. A RECEIPT that comes before the first SUBSCRIBE was [protected later](stomp-py-is-not-always-recognised.md).

**Test.** `Stomp.PythonsClientGetsTheNulAfterHeartbeatsThatCameBeforeItSubscribed`.

**Cost.** None.

**Found by** an independent test of that fix.
