# Renewed snapshots were refused by the quota of changes

**How it showed.** After a widening, 10 of 40 subscriptions got their new snapshots. The rest ended with `quota_exceeded`, though the tenant had made no change.

**Cause.** The library asks for them all at once, and each counted against `--max-changes`.

**Fix.** A renewal of an outdated snapshot is not counted, unless another change of that subscription is under way.

**Test.** `test_new_snapshots_do_not_count_as_the_tenants_changes`.

**Cost.** While a snapshot is outdated, a client can change that subscription once in each round trip beyond its quota. The work still counts against its tenant's share of the time.

**Found by** an independent test of keys and the clients.
