# A session's lag starts again when its broker restarts

**How it showed.** A session that was 48 s behind was listed at 6 s.

**Cause.** Offsets become a lag by samples that are kept only in memory.

**Fix.** None yet. The time of the first event that is owed should be used.

**Test.** `test_a_sessions_lag_outlasts_a_restart_of_its_broker` is expected to fail.

**Cost.** None.

**Found by** an independent test of monitoring.
