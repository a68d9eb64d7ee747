# A snapshot's margin kept a broker full for good

**How it showed.** Two real brokers had disks of 210 MiB and a reserve of 4 MiB, and one session held 84 MiB of filters. Events for an absent subscriber filled the disks. It came back and got them all, but publishes
were still refused. With 44 MiB of filters on 112 MiB, a restart of both brokers did not help either.

**Cause.** Since [an earlier fix](replaced-snapshots-run-a-disk-out.md), a snapshot began only if it fitted with an eighth to spare. But a full broker has only the size of its snapshots and the reserve free. So a group whose state was
more than several times the reserve never began one, and its entries kept every later segment in use.

**Fix.** The margin is at most a quarter of the reserve.

**Test.** `FiltersOfManyTimesTheReserve.AreStillWrittenAgainOnAFullDisk`. Of sixty disk sizes, the eight smallest failed before, and none after. Two of those are in the test.

**Cost.** A large snapshot has less room for the entries that arrive while it is written.

Real brokers whose filters took two fifths of a disk still stayed full afterwards, [for another reason](crowded-broker-stays-full.md).

**Found by** a reviewer of the fix for replaced-snapshots-run-a-disk-out.
