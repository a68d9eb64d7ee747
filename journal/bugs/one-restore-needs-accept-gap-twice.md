# One restore was told twice

**How it showed.** A session was told `data_lost` for its group at once, and again for a stream after it had accepted that.

**Cause.** Only after a restore of snapshots did a session that was in doubt read on before it was told.

**Fix.** It does after any restore, [as far as its filters are sure](restored-session-gets-events-under-old-filters.md), and so meets the stream's gap in the same notice. Two notices remain if there are events between the two
points, if the stream's evidence comes later, or if the session's own process was newer than the backup. Accepting the first must not pass over a gap that it did not name.

**Test.** `Restore.ASessionIsToldOnce...`. `RestoreFaults.ASessionWhoseProcess...` shows what remains, and is expected to fail.

**Cost.** None.

**Found by** an independent test of restores.
