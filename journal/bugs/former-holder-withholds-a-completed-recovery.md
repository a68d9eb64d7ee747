# A former holder took a completed recovery for an abandoned one

**How it showed.** `weir recover --empty` gave up one damaged entry and completed, and nothing was published after it. The backup was replaced, and the primary was lost
while the new backup fetched the history. The former backup returned with a whole copy, but the stream stayed without a primary.

**Cause.** The [fix for an abandoned placeholder](abandoned-placeholder-returns-in-a-later-backup.md) took any last entry that skips at least 1,000 epochs for the mark of
an abandoned recovery. The primary's first entry after a recorded recovery skips 1,001 or more. So the former backup served none of the log's placeholders, and the new
backup could not get past the first.

**Fix.** That rule now holds only for an entry whose count is zero, or which skips exactly 1,000 epochs (`LocalLog::ends_with_recovery`).

**Fixed later.** A backup that stopped after a recovery was recorded, and before the primary's first entry reached it, ended with the mark itself, and still withheld
its placeholders. That needed an identity for each recovery, which came with [recording each order before it acts](../orders.md).

**Test.** `ARecordedRecovery.IsSuppliedByItsFormerBackup` and `.IsSuppliedByABackupThatGotNothingAfterIt`.

**Cost.** The mark of a recovery without `--empty` may skip more than 1,000 epochs, for example if it follows another attempt. If it is abandoned too, its broker knows
that only until another recovery is recorded. No test has shown this case.

**What failed.** The placement was made to name the recovery's mark, and the brokers that held it. Such a backup then served its placeholders. But that list names brokers and
not disks. A tester of the fix brought one of them back with an old disk, whose abandoned mark had the same offset, and the stream lost ten events that it had had.
That is worse than waiting for a second order, so the fix was undone. The mark itself would have to carry the identity.

**Found by** an independent tester of the fix for an abandoned placeholder, by reading, and then shown with real processes.
