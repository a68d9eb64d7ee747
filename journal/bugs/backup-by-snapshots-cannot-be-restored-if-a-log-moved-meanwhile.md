# A backup by snapshots could not be restored if a log had moved meanwhile

**How it showed.** Logs waited, and `--empty` destroyed sessions that both holders' snapshots had whole.

**Cause.** A later snapshot knew a placement that was newer than every copy.

**Fix.** If etcd has gone back too and every broker answers, the log goes on from the best copy, with a break.

**Test.** `Restore.SnapshotsBetweenWhichLogsMoved...` and `RestoreOfBusySnapshots.*`.

**Cost.** Sessions of such logs must accept a gap. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
