# Snapshots and replays hid a gap that the stream had recorded

**How it showed.** A snapshot had a replaced value without `incomplete`, and a replay began beyond the gap.

**Cause.** Only sessions' reads consulted the gaps.

**Fix.** Both consult the list of breaks.

**Test.** `Restore.SnapshotsAndReplaysHeedTheBreak`.

**Cost.** Such a stream's snapshots say `incomplete` from then on. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
