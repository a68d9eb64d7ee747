# Renewals escaped the quota of changes

**How it showed.** After one widening, a tenant's own client had over 16,000 new filters acknowledged in 5 s, under `--max-changes 1`.

**Cause.** A renewal was free whatever its selector, and one without a snapshot left the next free too. So did one whose snapshot had yet to be confirmed.

**Fix.** It is free only with a snapshot and the stored selector, and only once for each SnapshotOutdated that the broker has sent.
A client can have that sent again only by a change that is charged, or by opening the session again, which has its own limit.

**Test.** `Renewals.AreCharged...`, and `FREE_WHILE_OUTDATED` in `tests/model/renewal.pml`.

**Cost.** None.

**Found by** an independent test of the fixes to snapshots.
