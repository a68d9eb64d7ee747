# A former holder took a completed recovery for an abandoned one

**How it showed.** `weir recover --empty` gave up one damaged entry and completed, and nothing was published after it. The backup was replaced, and the primary was lost
while the new backup fetched the history. The former backup returned with a whole copy, but the stream stayed without a primary.

**Cause.** The [fix for an abandoned placeholder](abandoned-placeholder-returns-in-a-later-backup.md) took any last entry that skips at least 1,000 epochs for the mark of
an abandoned recovery. The primary's first entry after a recorded recovery skips 1,001 or more. So the former backup served none of the log's placeholders, and the new
backup could not get past the first.

**Fix.** That rule now holds only for an entry whose count is zero, or which skips exactly 1,000 epochs (`LocalLog::ends_with_recovery`).

A backup that stopped after a recovery was recorded, and before the primary's first entry reached it, ends with the mark itself, and withheld its placeholders in the same
way. It cannot go by the mark's offset alone, since an abandoned recovery's mark may have the same one. So the placement now has the mark, and the brokers that were made
holders while the log ended with it. Those had taken that recovery's copy in the place of their own, so their mark is the recorded one.

**Test.** `ARecordedRecovery.*`. `OnlyFormerHolders.DoNotBringAnAbandonedPlaceholderIntoARecordedRecovery` shows that another broker's mark does not count.

**Cost.** The placement has two new optional fields, `recovery_mark` and `holders_of_mark`. An earlier build drops them when it changes the placement, and the backup then
withholds its placeholders as before. The mark of a recovery without `--empty` may skip more than 1,000 epochs, for example if it follows another attempt. If it is abandoned too, its broker knows
that only until another recovery is recorded. No test has shown this case.

**Found by** an independent tester of the fix for an abandoned placeholder, by reading, and then shown with real processes.
