# A quiet subscriber had no evidence of its last events

**How it showed.** A running subscriber got two events a second apart, and a restore took back the second. Nobody was told.

**Cause.** A quiet connection was sent a position at most every five seconds, and only with a delivery. A session that conflated or was behind kept none at all, since none held for it.

**Fix.** A position precedes every checkpoint that follows events, and the client shows the last one whether it holds for its session or not. One also follows a live event at once,
unless the connection has had one within `checkpoint`.

**Test.** `RestoreAfterASecondEvent.*`.

**Cost.** Up to two frames for each connection and `checkpoint`, of 16 bytes for each stream, in packets that are sent anyway. Open and Position have one more field each. It has not been measured.
A position with every delivery would close the last 100 ms too, for events that are not confirmed yet, but would be larger than most deliveries.

**Found by** the developers, while they wrote [the design](../histories.md). An independent test of restores found the case of sessions that conflate, want leaves or are behind.
