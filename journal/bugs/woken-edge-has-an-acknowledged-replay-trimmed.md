# A woken edge had an acknowledged replay trimmed

**How it showed.** An edge was paused, its group failed over, and a replay began there. When the edge woke, up to half of the replay's events were trimmed.

**Cause.** The deposed edge repeated its old low watermark, and `GroupLowWatermarks` took the highest offset even from an older report.

**Fix.** The stream [logs each replay](acknowledged-replay-is-trimmed-during-a-partition.md), and no report from before one passes its start.

**Test.** `GroupLowWatermarks.AReportFromBeforeAReplayNeverPassesItsStart`, and `TAKE_OLDER_REPORTS` in `replay.pml`.

**Cost.** None beyond that fix's.

**Found by** an independent test of the core.
