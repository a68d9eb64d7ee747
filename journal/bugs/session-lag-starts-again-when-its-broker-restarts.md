# A session's lag starts again when its broker restarts

**How it showed.** A session that was 48 s behind was listed at 6 s.

**Cause.** Offsets become a lag by samples that are kept only in memory.

**Fix.** For offsets from before it started, an edge asks the streams for the times of the events that follow (`EarlierTimes`). Logging the samples instead would have missed the time for which the edge was down, and a replay from the past.

**Test.** `test_a_sessions_lag_outlasts_a_restart_of_its_broker`.

**Cost.** A few reads of each stream's log. The figure is right a second or two after the edge has reached the streams. Time limits do not use it, since it rests on clocks.

**Found by** an independent test of monitoring.
