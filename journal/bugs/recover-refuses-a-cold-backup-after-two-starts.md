# `weir recover` refuses a cold backup after two later starts

**Found by** an independent test of restores. **Fixed since,** as [a later entry](../best-copy.md) tells.

**How it showed.** A stream was written just before the cluster stopped for a backup. It started twice more, and its old entries were trimmed. One restart and a failover do the same. Both holders then went back to the backup. `weir recover --all` exited 1 with "no whole copy of stream-0 is in reach", 8 times of 8, and `--on` either holder was refused too. The advised `--empty` lost last values that the backup had, 3 times of 3. So most backups that were taken under load and are more than a failover old are affected.

**Cause, by reading.** The backup's head is beyond its own saved mark, and the placement no longer lists the end of that epoch. So `Salvage::has_abandoned_entries` is true. `Recovery::objection_to` then refuses the copy, and `Salvage::begin` drops its state.

**What to try.** On an operator's order, do not count entries as abandoned if their epoch is below every end that the placement lists. Such entries may really have been abandoned, though, so this could bring back a value that was never acknowledged.

**Test.** `TwoHoldersGoBack.AndABusyStreamsBackupIsStillRefusedAfterTwoStarts` is expected to fail twice: at the refusal, and at the lost value. The two stories after it are its controls, with one later start and with three quiet seconds before the backup.

**Cost.** None, since nothing is fixed.
