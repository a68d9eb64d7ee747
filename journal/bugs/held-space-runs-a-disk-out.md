# Holding space for snapshots ran a broker's own disk out

**How it showed.** With the first fix of [shared-file-system-runs-out](shared-file-system-runs-out.md), a broker's disk ran out, and deliveries or publishes stopped. No loss was seen.
That happened in 5 of 7 runs with no reserve, and in 4 of 4 where `fallocate` succeeded without reserving anything, as it does on ZFS. That was emulated, and not run on ZFS.

**Cause.** With no reserve, holding space left so little free that the ballast was freed in plain use, and events took it. Where nothing had been reserved, the held bytes
counted as free twice, so no room was kept for snapshots.

**Fix.** Holding space no longer frees the ballast, and only space that the file system has really reserved counts as held.

**Test.** `FileDiskTest.HoldingSpaceDoesNotUseUpTheBallast...` and `.SpaceThatAFileSystemOnlyClaims...`. The two reproductions then failed in none of 5 runs and none of 3.

**Cost.** On a file system that reserves nothing, no space is held.

**Found by** an independent tester of the fixes.
