# A log waited if its primary was lost while its backup had no room

**How it showed.** No broker had room for a log's history, so its new backup held only the latest entries. Then the primary was lost. The
log waited until that backup was given room, even after the former backup had returned. Nothing was lost.

**Cause.** Only a broker that the placement names could take over, and only with the whole history.

**Fix.** Such a backup passes the log on. It holds every committed entry that the former holder lacks, and the log's state, so it can bring a
learner into sync as any holder does. That learner, the *heir*, fetches the history from whoever has it. Once its copy is complete and on disk, the backup
proposes it as the primary and itself as the backup, which is the proposal that a planned handover makes. The former holder is tried first, since it needs room
only for what it missed, and then every other broker in turn. The lost primary is never the heir: if it returns with its disk, it takes over by itself, and
the compare-and-swap in etcd decides between the two.

**Test.** `BackupWithoutHistory.Hands...`, and `InterruptedHeir.LosesNothing`, which restarts each of the three brokers during the handover.

**Cost.** No message or record changes, and a broker of an earlier build can be the heir. Each broker that is tried and has no room keeps a snapshot of the
log until the log has two complete copies. There is a new notice, `heir_chosen`. The log still waits while no broker in reach has the history, or none has room for it.
The fix brought two bugs of its own, [an abort](passing-a-log-on-aborts-the-backup.md) and [a refused recovery](recover-is-refused-on-an-heir.md).

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
