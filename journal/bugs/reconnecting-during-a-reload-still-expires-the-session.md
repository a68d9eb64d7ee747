# A session expired if it reconnected while its filters were reloaded

**How it showed.** A widening began a load of 17 s for a session with `--max-lag 6`. The brokers paused, the client reconnected, and the session expired. So did
one whose process was restarted cleanly.

**Cause.** `LoadCauses` spent an excuse as soon as a load began, and gave none to a new process.

**Fix.** An excuse lasts until the session has caught up, for up to four loads. A session that had caught up is excused whichever process comes back. Without a
limit, a client could hold every stream back for ever by reconnecting before each load ended.

**Test.** `LoadCauses.AnExcuseOutlastsAFewInterruptionsAndNoMore`.

**Cost.** A client can hold the streams back for four loads beyond its time limit. A fifth load in a row still counts, whoever broke the connections.

**Found by** an independent test of the fixes for tenants.
