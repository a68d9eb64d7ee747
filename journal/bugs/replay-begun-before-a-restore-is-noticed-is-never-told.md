# A replay that began before a restore was noticed was never told

**How it showed.** After a restore, a replay began from a time among the lost events. A running client then proved the loss, and older sessions were told, but the replay was not.

**Cause.** With no break recorded yet, it began at the first late event, beyond the log's start. A late notice concerns only the sessions that have read across that.

**Fix.** A replay begins before every start of the log that is later than its time, and `keep` retains those.

**Test.** `Restore.AReplayThatBeganBeforeTheLossWasKnownIsToldToo`.

**Cost.** None.

**Found by** an independent test of backup and restore.
