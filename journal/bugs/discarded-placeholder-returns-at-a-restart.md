# A discarded placeholder can return at a restart

**How it showed.** Only in a unit test. A copy with an abandoned recovery's placeholder is discarded. The next copy, of a recorded recovery, replaces its first snapshot
before it has fetched the history. After a restart the placeholder is there again, and would be joined to the new copy in the place of a real entry.

**Cause.** A discard writes no record, unlike a [withdrawal](abandoned-placeholder-returns-in-a-later-backup.md). A restart learns of it only from the next copy's first
snapshot. That snapshot's segment may be removed while another log keeps the placeholder's segment on disk.

**Fix.** The next copy writes the withdrawal record, before its own first record, and keeps it until it is complete (`LocalLog::disown_earlier_placeholders`). It does
so only if the journal has seen a placeholder of that log since the broker started, so nothing changes for a log on which no recovery was forced. To write the record at
the discard would not have been enough, since nothing owns it once the broker has dropped the log.

**Still open.** The broker may restart between the discard and the next copy, and find the placeholder without the snapshot that led to it. If it is invited before it
is told to discard those remains again, it can join the placeholder to the new copy. The fix does not apply, because the copy is not blank. Damage leaves the same
remains of a copy that was never discarded, and a withdrawal would erase what that copy knows to have been saved. So this was not tried. Only a unit test has shown it.

**Test.** `ARecoveredCopy.IsForgottenForGoodWhenItIsDiscarded`. `ARecoveredCopy.IsNotYetForgottenIfARestartFollowsItsDiscard` is expected to fail.

**Cost.** A broker that has held a log's placeholder keeps one more segment whenever it fetches a new copy of that log.

**Found by** an independent tester of the fix for an abandoned recovery, by reading. A tester of the fix for an abandoned placeholder wrote the test.
