# Filters that all match delay other tenants

**How it showed.** In the simulator, a burst of 2,000 events to a tenant with 4,000 matching filters used up the turn, so every session fell behind before that tenant was unloaded.

**Cause.** A [costly tenant](../costly-tenants.md) is left behind for its checks, which can be skipped. The shared index finds matches whoever wants them.

**Fix.** None yet. A prototype left a tenant behind for its matches too, and counted a quarter of the work for each that it skipped. It made things worse:

| Matching filters | Now | With the prototype |
|---|---|---|
| 500 | Served at once | It falls behind |
| 1,000 | Served at once | It is unloaded |
| 4,000 | All fall behind, and it is unloaded | The same |

It needs an index for each such tenant.

**Test.** `AHeavyTenant.FallsBehindAloneEvenIfItsWorkIsAllInMatches` is expected to fail.

**Found by** a review of the documents and the journal.
