# `weir recover` was refused on the only broker that had room

**How it showed.** A stream's primary was lost while its backup had no room for the history, and one old record on the former backup was damaged. The former
backup became the heir, and waited for that entry for ever. `weir recover --empty` on the backup said to recover the log on the heir, and the heir answered
that the log was recovering by itself. In other runs both said that the backup was still fetching. The only way out was more room on the backup.

**Cause.** A broker that follows a source refused every order to recover, because until heirs existed its source always had a complete copy. And a backup
that has no room counts as fetching for as long as anybody has its next entry.

**Fix.** A learner that needs an entry which no broker in reach has takes the order, and does not wait for its source, which needs the same entry. An order
to any other broker is still refused while the backup counts as fetching, and the refusal names the heir.

**Test.** `BackupWithoutHistory.LeavesTheOperatorToRecoverTheLogOnAnHeirThatLacksAnEntry` and `RecoveryCheck.LeavesItToTheHeirOfABackupWithoutRoom`.

**Cost.** None. The heir is not a holder, so it needs `--empty`, and the stream's publishers start afresh.

**Found by** a reviewer of the fix that lets a backup without room pass its log on, with a cluster of real brokers.
