# A waiting standby was ended by the quota of connections

**How it showed.** A holder and its standby had to reconnect while their tenant was at `--max-connections`. The standby exited with `quota_exceeded`, so nobody took over when the holder died.

**Cause.** A client that has been served waits for room, but only a channel that had been opened counted as served. A standby has not been, and it asks other brokers whenever its own is silent.

**Fix.** One that has been told to stand by waits too.

**Test.** `Finding.AStandbyWaitsForRoomInItsQuotaToo`.

**Cost.** None.

**Found by** a reproduction, after an independent test of the clients gave the lead.
