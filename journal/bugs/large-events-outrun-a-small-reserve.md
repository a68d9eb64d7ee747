# Large events outran a small reserve

**How it showed.** Two real brokers had disks of 112 MiB and a reserve of 4 MiB, and filters took 40 MiB. Bursts of 1 MB events for an absent subscriber took a disk's last byte
in five runs of five. In four, deliveries then stopped.

**Cause.** There were three.

1. A primary hears that its backup is full only in the answer to an entry. Each stream could have eight entries on their way by then, however large they were.
2. While a snapshot is being written, what is spare is estimated in two ways. The one that looks at the disk took the free space less the room for snapshots, but never less than zero. So it saw nothing once the
   snapshot had begun to use that room, and events went on being accepted on the count of their bytes alone.
3. A file was given a whole segment's space at once, but a segment ends when its next record does not fit. Nothing counted the rest. It was 7% of a snapshot with segments of 1 MiB, which was most of
   the reserve, and up to half of the space where large events lay between the parts.

**Fix.** Publishers are held back while a stream's unsaved entries exceed both an eighth of the reserve and a 64th of what its holders have to spare. The estimate counts
how far the disk falls short of the room for snapshots. With less than four segments of room for events, files grow only by what is written.

**Test.** One for each cause: `SmallDisks.HaveRoomForABurstOfLargeEventsOnTheBackup`, `JournalTest.SeesFreeSpaceShrinkWhileASnapshotIsWritten...` and `FileDiskTest.ASnapshotFitsInTheSpaceThatIsHeldForIt...`.
The reproduction is `tests/full_disks/large-events`.

**Cost.** With a small reserve, a stream on a nearly full disk has fewer bytes on their way, and so is slower. The default reserve allows 32 MiB, which is more than `unsaved_bytes`.
The flushes of a nearly full broker are slower, since most of them make a file longer.

**What failed.** With only the first two causes mended, a disk still ran out in eight runs of eight.

**What is not covered.** Each stream may still put one entry into the reserve, so the reserve must be larger than the largest event times the streams of a file system.
`SmallDisksThatRunOut.*` is expected to fail. One fix was built: the backup said what it had to spare in each `Progress`, and a frame was refused unless both holders would keep half of the reserve were each of their streams to take as much.
That kept disks that were 62%, 70% and 90% full from running out. But `SmallDisks.DoNotKeepWritingTheSameSnapshots...` then failed, so it was taken out. In that run a group logged one entry while its broker had 345 bytes to spare,
which began the [retries](full-broker-keeps-writing-snapshots.md) afresh. Ignoring such entries still left a late write.

**Found by** a tester of the first attempt to fix [crowded-broker-stays-full](crowded-broker-stays-full.md).
