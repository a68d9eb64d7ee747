# A burst of keyed updates filled the disks for good

**How it showed.** A table of 150 MB was updated at 30 MB/s for some seconds. Disks of 1 GiB filled, and stayed full after the publisher had gone.

**Cause.** A snapshot was written at 8 MB/s, and every update that came meanwhile joined it, so it ended several times as large as the table. Room for another of that
size was then kept. A smaller one was asked for once for each change of the head, but measuring it takes many steps, and the head of an exhausted log stands still. Nor
was any room kept for what a table had grown by since its last snapshot.

**Fix.** Any log's snapshot writes four bytes of its own for each that joins it, so it ends within a quarter of the state's size. A snapshot that is due because the state
has shrunk stays due. Room for the table's growth is reserved as it grows (`GrowthReservation`), and tables stop growing at a quarter of either holder's room.

**Test.** `LargeTable.ItsSnapshotStaysNearItsSizeInABurstOfUpdates` and `.ItStopsGrowingWhileItsDisksCanStillRewriteIt`.

**Cost.** While a snapshot is written in a burst, the disk takes up to six times the rate of the updates. On a small disk, new keys are refused sooner.

**What is not covered.** The limit goes by the two holders' disks. A third broker whose disk is far smaller may be unable to take the stream.

**Found by** an independent test of keys and replay.
