# A read error at start deleted the journal

**How it showed.** A site restarted while its storage failed reads for two seconds. Both holders of every log deleted their intact
segments, and all acknowledged events were lost.

**Cause.** A failed `open`, `fstat` or `pread` was returned as the end of the segment. A segment without records is not needed, so it
was removed. A label that could not be read likewise counted as missing, and was replaced.

**Fix.** `Disk::read` tells an error from the end, and goes on after a short read. An error at start throws `DiskError` before anything
has been changed. The server tries ten times in five seconds, and then exits and names the error. The same holds for the label.

**Test.** `DamagedDisk.ReadErrorsAsBothHoldersStartChangeNothing`, `JournalTest.AReadErrorStopsTheStart`,
`FileDiskTest.AFailedReadIsNotTheEndOfTheSegment`, `ALabel.ThatCannotBeReadIsAnError`, and the simulator's round of read errors.

**Cost.** A broker with a sector that can never be read no longer starts until an operator has replaced that file with what can be
read of it, or has emptied the folder. Its logs fail over meanwhile.

**Found by** the independent review of `6f17164`.
