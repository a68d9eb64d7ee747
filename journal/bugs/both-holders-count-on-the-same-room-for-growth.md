# Two brokers counted on the same room for what their sessions had grown by

**How it showed.** `tests/full_disks/shared-file-system` failed in 15 of 16 runs that were made four at a time on three cores. The file system ran out within half a second of the first event, both brokers' writes waited for ever, and the subscriber got nothing.

**Cause.** Each broker [held the space](shared-file-system-runs-out.md) for a snapshot as large as its last. But filters had been stored since then, so the next was larger. Events took most of what was free, and both holders began
their snapshots together. Each found that its own would fit, by counting the same free bytes.

**Fix.** A broker also holds as much as its session groups have logged since their snapshots, once that is over a 64th of what is free.

**Test.** `SmallDisks.HoldTheSpaceForFiltersThatAreInNoSnapshotYet`. The reproduction then failed in none of 8.

**Cost.** Brokers that share a file system are full sooner, by each other's entries since those snapshots.

**Found by** repeating that reproduction on a busy machine.
