# A log waits if its primary is lost while its backup has no room

**How it showed.** No broker had room for a log's history, so its new backup held only the latest entries. Then the primary was lost. The
log waited until that backup was given room, even after the former backup had returned. Nothing was lost.

**Cause.** Only a broker that the placement names may take over, and only with the whole history.

**Fix.** None yet, and none was written. The backup would have to send its entries to the former holder and name that one as the primary,
which is a new step of the replication protocol. `weir status` exits 1 before the log gets into this state.

**Test.** `BackupWithoutHistory.DoesNotYetHandTheLogToTheFormerBackupWhenThePrimaryIsLost`, which is expected to fail.

**Cost.** None.
