# A discarded placeholder could return at a restart

**How it showed.** Only in a unit test. A copy with an abandoned recovery's placeholder is discarded. The next copy, of a recorded recovery, replaces its first snapshot
before it has fetched the history. After a restart the placeholder is there again, and would be joined to the new copy in the place of a real entry.

**Cause.** A discard writes no record, unlike a [withdrawal](abandoned-placeholder-returns-in-a-later-backup.md). A restart learns of it only from the next copy's first
snapshot. That snapshot's segment may be removed while another log keeps the placeholder's segment on disk.

**Fix.** The next copy writes the withdrawal record, before its own first record, and keeps it until it is complete (`LocalLog::disown_earlier_placeholders`). It does
so only if the journal has seen a placeholder of that log since the broker started, so nothing changes for a log on which no recovery was forced. To write the record at
the discard would not have been enough, since nothing owns it once the broker has dropped the log.

The broker may also restart between the discard and the next copy, and find the placeholder without the snapshot that led to it. In the simulator it then joined the
placeholder to its next copy or to a recovery of its own, or sent it to another broker's. Each cost ten events that were within reach.

So a broker that is no holder, and whose head is below what it knows to be saved, trusts none of its placeholders (`Replica::has_stray_placeholders`). It sends them to
nobody, and a recovery of its own asks for those entries again. It withdraws them when it installs the next copy's snapshot. Damage leaves the same remains of a copy that
was never discarded, so it does not withdraw them sooner: that would erase what the copy knows to have been saved, before a source has told it.

**Test.** `ARecoveredCopy.IsForgottenForGoodWhenItIsDiscarded`, `ARecoveredCopy.IsForgottenIfARestartFollowsItsDiscard` and `AStrayPlaceholder.*`.

**Cost.** A broker that has held a log's placeholder keeps one more segment whenever it fetches a new copy of that log. If a recorded recovery's placeholder is left only on
a former holder whose head has been damaged, the stream needs `weir recover` again.

**Found by** an independent tester of the fix for an abandoned recovery, by reading. A tester of the fix for an abandoned placeholder wrote the test.
