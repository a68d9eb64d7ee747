# Changes that had waited for room took more than was freed

**How it showed.** `SmallDisks.HaveRoomForABurstOfNewFilters` failed after an unrelated change had shifted its timing, and so did 2 of 24 runs with other
delays. A subscriber came back to full disks, and a little room was freed. Two disks then went to their last byte, and never recovered.

**Cause.** Changes were paced only while a disk was nearly full. As soon as it was not, all that had waited were admitted at once. They were larger than the
freed room and the reserve together, and were on their way before the disk showed any of them.

**Fix.** Pacing goes on, four times as fast, until the changes that waited have all been admitted (`core/edge/sessions/reserve_allowance.h`).

**Test.** `ReserveAllowanceTest.PacesTheChangesThatHaveWaited...`. The story passes, and so do those 24 runs.

**Cost.** For a second or more after its disk was full, a session group admits a sixteenth of `disk_reserve_bytes` of changes in each round of
housekeeping. That is 16 MiB by default. The pace stays for as long as clients offer more, so with a very small reserve a steady load can keep it on.

**Found by** the simulator.
