# A session without filters killed its brokers after a restore

**How it showed.** A session had removed its last filter before the backup. When it resumed, its primary aborted, and then the next one.

**Cause.** It was to be told after a replay, but such a session has no offsets to replay from.

**Fix.** It is told at once.

**Test.** `PartialRestore.TellsARunningSessionThatHasRemoved...`.

**Cost.** None.

**Found by** an independent test of the fixes to restores.
