# Damage to a log's last entry passed for a torn write

**How it showed.** A stream had been idle for some time when both holders stopped. Its last entry was damaged on both, or on one while
the other's disk was lost. The log went on without that entry, `weir status` exited 0, and a session silently missed acknowledged events.

**Cause.** Only later records say that an entry was saved. An idle log has none, and its backup was not even told.

**Fix.** The primary tells its backup what is saved once a heartbeat. A holder whose head has not moved for a heartbeat writes a small record
that says so. After such damage the log therefore waits, as it does for any saved entry that no copy has.

That record follows the acknowledgement by up to three heartbeats, and a disk that is all but full gets none. So a restart also looks into the
bad record (`core/log/journal/bad_record.h`). An interrupted write leaves each sector old or new. It cannot leave a record that is one bit from passing its
checksum, nor, in a new file, one that has both its ends and no blank sector. If both holders find such an entry beyond the head, or one does and the
other's disk is lost, the log waits. One bad disk alone never makes it wait. If the log goes on without a bad entry, the broker logs that.

**Test.** `TheLastEntry.*`, `AJustAcknowledgedEntry.*` and `holes.pml`. `ABadLastEntry.*` flips every bit of a record, and tears it in every way.

**Cost.** Each holder flushes one more small record when a log falls idle, and the primary sends one more probe. A busy log writes nothing more.
`CopyReport` has one more field, which older versions ignore. A log now also waits if an entry that was never acknowledged is damaged on both disks.

**Reused files.** Over old contents, a sector that was never written looks like a damaged one. So damage there passed for a tear, and a rule that guessed from a file's fill whether it was new sometimes took a tear
for damage. A stamp in each sector would not tell a ruined sector from an old one either, unless each had a checksum too. So a file is now erased before it is reused
(`SegmentWriter::use_spare_as`), and that rule is gone. `FileDiskTest.ALaterSegmentHasNothing...` and `ABadLastEntry.IsToldFromATornOne...` show it. While flushes are small, every segment is therefore written twice.
Larger ones go into space that is merely allocated, which [took up to twice as long](../disk.md) with few brokers on a disk, and four times with 80. It has not been measured again.

Damage to a record's first or last fields has [an entry of its own](last-entry-with-ruined-fields-passes-for-a-torn-write.md), and so has [damage that imitates a tear or another record](damage-beside-zeros-passes-for-a-torn-write.md).

**What failed.** No fix is possible for damage that leaves the very bytes that a power cut can leave, such as a record whose end is blank. Take one
run in which the power fails during both holders' last flush, and another in which those flushes end, the entry is acknowledged, the power fails, and
damage then undoes the same sectors. The disks are alike byte for byte, and the first run must go on by itself. Waiting for a second flush before each
acknowledgement would double its latency, and the argument would still hold for damage to both flushes, which usually share a block.
`TheLastEntry.PassesForATornWrite...` shows this.
Calling all bytes after the last intact record damage, unless they are zeros, stopped logs after plain power cuts in 26 of 800 seeds, since the simulator's disks then reused files without erasing them.
Writing the small record on an exhausted disk too was tried, and used up the reserve (`SmallDisks.HaveRoomForABurstOfNewSessions`).

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
