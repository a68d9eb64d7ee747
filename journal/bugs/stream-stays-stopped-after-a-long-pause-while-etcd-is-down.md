# A primary that had been paused acknowledged nothing until etcd was back

**How it showed.** etcd was down, and one broker was paused for 62 s. When it woke, every broker was linked, but its streams' publishers waited.

**Cause.** Only etcd could renew [a lease](../site-lease.md) that had run out.

**Fix.** The brokers that grant the lease renew it too, if they have run all the while and no recovery has consulted them.

**Test.** `GivenUpSite.APrimaryThatWasOnlyPaused...`.

**Cost.** `PlacementUpdate` has one more field.

**Found by** an independent test of the fixes to recovery.
