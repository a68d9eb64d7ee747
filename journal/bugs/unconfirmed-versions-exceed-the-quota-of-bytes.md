# Unconfirmed versions could exceed the quota of bytes

**Found by** an independent test of the reservations.

**How it showed.** After a failover, a client that modified one subscription again and again without confirming could take the silent broker's share of `--max-filter-bytes`.

**Cause.** A modify that does not grow its filter was admitted on the reported counts alone, with no reservation. But the version that it replaces stays in memory until the client confirms.

**Fix.** A modify of a version that is not yet confirmed reserves its bytes, if the quota has room for them. Beyond the quota it counts against `pending_bytes`, as before.

Counting all unreserved ones against `pending_bytes` would have avoided the wait. It could have filled that limit, and so refused the changes of a tenant far from its quota.

**Test.** `QuotaKeeperTest.UnconfirmedVersionsPileUpOnlyInRoomThatIsReserved`, seen failing.

**Cost.** Such a modify may wait for a reservation, as a subscribe does. Near the quota [that wait was far too long](modifies-near-a-quota-starve.md), so a broker that is short counts it as pending instead.
