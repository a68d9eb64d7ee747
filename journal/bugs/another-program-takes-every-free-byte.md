# Another program took every free byte, and deliveries stopped

**How it showed.** A program kept taking all that was free of the file system of both holders. A subscriber that came back got none of its 100 acknowledged events, since opening its session needs a write.

**Cause.** The ballast and the held space have to be given back before a segment can have them, and so has a removed segment. The other program took each first.

**Tried and undone.** Four segments' worth of the reserve became files, which were renamed and overwritten but never given back. The reproduction passed.
But an independent test put nine empty brokers on a disk with 750 MiB free. Their files took 576 MiB, and every publish was refused, where none had been before.
Giving the files back when they alone make a broker full was weighed, and not built. A broker cannot tell other brokers' files from the other program's, so it would also give its own back when it needs them.

**Test.** `tests/known_issues/other-program-fills-the-disks`, which is expected to fail.

**Found by** a test of the fixes for full disks.

**Cost.** None, since nothing is fixed.
