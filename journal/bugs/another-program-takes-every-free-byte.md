# Another program took every free byte, and deliveries stopped

**How it showed.** A program kept taking all that was free of the file system of both holders. A subscriber that came back got none of its 100 acknowledged events, since opening its session needs a write.

**Cause.** The ballast and the held space have to be given back before a segment can have them, and so has a removed segment. The other program took each first.

**Fix.** Up to four segments' worth of the reserve are now files, which are renamed and overwritten but not given back (`ReserveFiles`). If a write finds no room, its segment is copied into one, which replaces it.
The file returns when the segment is removed. They are made once a disk has room for fewer than 256 segments, which is 4 GiB.

**Test.** `FileDiskTest.SegmentsTakeTurnsAtTheReservesFiles...`, and `tests/full_disks/other-program-fills-the-disks`.

**Cost.** On such a disk, each broker takes 64 MiB that others cannot use, so brokers that share it are full sooner. While no byte is free, every segment is written twice.

**Still open.** There are no such files if the program takes 4 GiB within a second, if the broker has never seen twice its reserve free, or if the file system cannot allocate ahead. One that copies on write needs room to overwrite them.
A restart forgets those that are in use. `FileDiskTest.AWriteStillWaits...` is expected to fail. Keeping them at all times would cost 5 GiB for 80 brokers on one machine.

**Found by** a test of the fixes for full disks.
