# Two brokers ran the file system that they shared out

**How it showed.** Two real brokers with a reserve of 4 MiB shared a file system of 224 MiB, and held 20 to 40 MiB of filters each. Events
for an absent subscriber filled it to the last byte, and when the subscriber came back it did not get them. That happened in four runs of
five. No loss was seen. Another program that took all the free space of such a broker's disk had the same effect.

**Cause.** A broker kept room for its next snapshots only by subtracting their size from the free space that it saw. So both brokers counted on the same
bytes. The two holders of a session group write their snapshots at about the same time, and the files showed each of them cut off in the middle of one.
An old snapshot is freed only once the new one is whole, so nothing could be saved or trimmed again.

**Fix.** The room is now taken from the file system, as an unlinked file of that size (`HeldSpace`). Its owner counts it as free, and nobody else sees it, so each
broker becomes full while all of them still have room for their snapshots. Once the file system is down to half of the reserve, the owner gives back as much as each of its own writes needs.

**Test.** `FileDiskTest.SpaceThatIsHeldCanBeWritten...`, `.HalfOfTheReserveIsNeverHeld` and `JournalTest.HoldsTheSpaceToWriteEachSnapshotAgain`. The first reproduction is now `tests/full_disks/shared-file-system`.

**Cost.** `df` shows the held space as used, though `du` does not. Brokers that share a file system are full sooner, by the size of each other's snapshots.

**What failed.** At first the held space [could run a broker's own disk out](held-space-runs-a-disk-out.md).

**What is not covered.** No space is held on a file system without `fallocate`, nor while the broker is down. Brokers on one file system still share one reserve. The reproduction still ran out in some runs, for [another reason](both-holders-count-on-the-same-room-for-growth.md).
If another program takes the reserve and keeps it, a broker lives on the held space. It goes on delivering until that is used up, but its next large snapshot may not fit,
and publishes are then refused until the program gives the space back.

**Found by** a reviewer of the attempt to fix crowded-broker-stays-full.

**Still open** where `fallocate` reserves nothing. `FileDiskTest.SpaceIsNotYetHeldOnAFileSystemThatCannotAllocateAhead` is expected to fail.
