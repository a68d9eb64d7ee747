# A broker is full with half of its disk free

**How it showed.** Publishes are refused with `disk_full` once stored filters or last values take half of a disk. Last values get that far only if the disk's room shrinks, or after an upgrade.

**Cause.** A snapshot is freed only when the next is whole, so room is kept for a second.

**Fix.** None yet, and none has been tried. Snapshots would have to be replaced part by part.

**Test.** `Keeping.ABrokerDoesNotYetTakeEventsWhileLastValuesFillHalfOfItsDisk` is expected to fail.

**Found by** the developers. Who first saw it was not recorded.

**Cost.** None, since nothing is fixed.
