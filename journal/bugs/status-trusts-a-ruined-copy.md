# Status trusted a ruined copy, and a bad record aborted the broker

**How it showed.** A bit flipped in a running backup's files, or they were deleted. `weir status` went on exiting 0. When the primary was
lost, the backup took over, read the bad record and aborted, and the stream stayed down.

**Cause.** Nothing read a backup's files or checked that they were there. `Journal::read` treated a bad record as a broken invariant.

**Fix.** A scrubber lists the folder once a second, and reads the journal back past every cache (`core/log/journal/scrubber.h`). Whatever it or
a reader finds wrong marks the segment as damaged. Each log then writes what it needs of that segment again, and fetches the unreadable
entries from another copy (`core/log/storage/repairer.h`). Until that is flushed, status calls the copy incomplete. A reader waits for the repair.
If the other holder is lost first, `weir recover` gives up only the entries that nobody has, and sessions that reach one are told `data_lost`.

**Test.** `DamagedDisk.ABackupRepairsAFlippedBitSoThatThePrimaryMayBeLost`, `.ABackupWritesDeletedFilesAgain`,
`.StatusDoesNotCallACopyCompleteUntilItIsRepaired`, `.APrimaryThatReadsABadRecordForASessionFetchesItAndGoesOn`,
`OnBothHolders.ABadRecordInDifferentPlacesIsRepairedWhileTheyRun`, `OnTheOnlyCopy.*`, and the simulator's round that damages a running broker.

**Cost.** Each broker has one more thread, and reads up to 8 MiB a second from its disk. A pass takes two minutes for each GiB that the
broker keeps, and status cannot know of a flipped bit until the pass has reached it. A repair writes a whole segment again.
Older versions cannot read the note that marks an entry as given up, so upgrade every broker before giving one up.

**What failed.** The delay cannot be removed. A device does not report a bit that flips, so nothing can know of it before it is read, and reading
everything for each `weir status` would still miss a bit that flips just afterwards. `DamagedDisk.StatusLearnsOfAFlippedBitOnlyWhenItIsNextRead` shows
the delay, and that the scrubber then finds the bit with no reader's help.

**Found by** the independent review of `6f17164`.
