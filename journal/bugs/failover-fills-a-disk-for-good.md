# A replacement copied more than its disk held, and never recovered

**How it showed.** A stream of 100 MiB failed over to a broker with 64 MiB, though six others had room. That broker ran out, lost its
logs, and could not remove the copies that it had discarded, even after a restart.

**Cause.** Besides the causes of [one-crash-fills-every-disk](one-crash-fills-every-disk.md), every removal waited for a flush, and the
flush waited for room.

**Fix.** A segment waits only for the flush of what replaces its records, and nothing replaces a discarded copy. Removals overtake
writes that wait for room. An incomplete copy also gives up the trimmed part of an older copy.

**Test.** `LongHistory.*` and `FileDiskTest.ARemovalOvertakesWritesThatWaitForRoom`.

**Cost.** The disk's thread measures the free space after each write or removal that it makes.

**Found by** the independent review of `6f17164`.
