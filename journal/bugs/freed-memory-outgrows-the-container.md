# Freed memory was neither given back nor counted

**How it showed.** A broker in 1 GiB loaded filters and dropped them, and stayed 590 MiB large. Backlogs then took it past 1 GiB
before it reached its `memory_limit`.

**Cause.** The heap gave back only free runs of 16 MiB, and a fragmented heap has none. The reading that decides shedding counted
only what was allocated.

**Fix.** Spare memory, which is resident but not allocated, now has a limit: a quarter of `memory_limit`, and at least 128 MiB.
Beyond it every range of pages that becomes free goes straight back to the system, and the process takes no new huge pages, which
would fill the gaps again. Spare memory that still exceeds the limit, in pages that are partly used, counts as in use.

**Test.** `Heap.KeepsNoMoreSpareThanItsLimitHoweverSmallThePieces` and `Heap.CountsSpareMemoryThatItCannotGiveBack`.

**Cost.** A broker at its limit of spare memory makes a system call for each range that it frees, and takes page faults to use it
again. That was not measured. Below the limit nothing changes.

**Found by** the independent review of `6f17164`.
