# Renewals escaped the quota of changes

**How it showed.** After one widening, a tenant's own client had over 16,000 new filters acknowledged in 5 s, under `--max-changes 1`.

**Cause.** A renewal was free whatever its selector, and one without a snapshot left the next free too.

**Fix.** It is free only with a snapshot and the stored selector. One whose snapshot is never confirmed can still be repeated for free.

**Test.** None in the project.

**Cost.** None.

**Found by** an independent test of the fixes to snapshots.
