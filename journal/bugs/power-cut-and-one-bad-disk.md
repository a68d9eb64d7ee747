# A power cut in turn and one bad disk lost a log

**How it showed.** The brokers of a site went down one after another, and one disk came back empty or without its last entry.
The stream then waited for ever, or silently lost an acknowledged event, although another broker had it.

**Cause.** A learner was named as a holder when it had the log only in memory. After a restart only the two named disks are
compared, so one bad disk was enough. There was a second way to the same state. A holder that was sent a snapshot moved its head
at once and fetched the unsaved entries afterwards, so for a moment its copy hung on entries that only the source had.

**Fix.** A learner is proposed only when it has flushed all that may have been acknowledged, and a takeover records its whole
head as saved in the placement. The unsaved entries now travel with the snapshot, and are written before it. A restarted holder
asks every broker to fill its holes before the copies are compared.

**Test.** `FindingCopies.AfterPowerFailsInTurn...`, `Learner.IsNotNamed...` and
`Learner.HasTheUnsavedEntriesAsSoonAsItHasTheSnapshot`. The simulator has a round `power_cut_in_turn`, and `recovery.pml` models
it.

**Cost.** A failover waits for one flush on the learner, and saves one round trip to it. SnapshotPart has three new fields,
which an older broker ignores.

**Found by** the independent review of `6f17164`.
