# After a rebuild of etcd, deleting many sessions held up a tenant's new ones

**How it showed.** With a quota of two lookups a second, a new session took 72 s to open after 300 had been deleted. With a quota of one and 700 deletions, new sessions
ended with `quota_exceeded`. Nothing was lost.

**Cause.** The [tombstones of deleted sessions](returning-group-revives-a-deleted-session.md) were charged to the tenant's quota, and queued ahead of its own lookups, even if the operator had deleted them.

**Fix.** Tombstones are free, like the deletion of a binding.

**Test.** `TombstoneWriterTest.TombstonesDoNotUseUpTheTenantsLookups`.

**Cost.** A tenant can cause more requests to etcd than its quota of lookups says. Each tombstone follows a binding that was charged, so the quota still bounds them.

**Found by** an independent tester of the fixes.
