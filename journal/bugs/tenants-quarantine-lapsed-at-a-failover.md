# A tenant's quarantine lapsed at a failover

**How it showed.** A tenant was in quarantine for two fatal sessions. When the broker that led one of them was restarted, its other sessions were let in, and crashed more brokers.

**Cause.** The quarantine followed the usage tree's count at once, and nobody reports a session while its group moves.

**Fix.** At each broker a quarantine ends only after eight heartbeat timeouts without grounds, which is how long other counts are distrusted after a failure.

**Test.** `ATenantsQuarantine.LastsWhileTheFatalSessionsGoUnreportedForAFailoversTime`.

**Cost.** A tenant's sessions return that much later after a fatal one is deleted.

**A second fix.** The quarantine was still only in memory. A broker that had just started served the tenant until the counts reached it, and so did one that had been without them for longer than that.
Waiting for the root would not have been enough, since the root may not have heard either. Now, once there are grounds, each group's primary lists its fatal sessions in the tenant's record, and removes them when they are gone.
Two entries there are grounds too, and a broker reads that record before it admits the tenant. `ATenantsQuarantine.LastsWhenAllBrokersRestart` and `.LastsIfTheFatalSessionsGoUnreportedForLong` were seen failing without that.

The end of a quarantine now needs etcd, and a primary for one of the fatal sessions' groups. A quarantine that begins while etcd is down is only in memory until it returns.
A revoked tenant's list is neither written nor believed, because `weir tenant delete` stops if the record changes while it deletes the sessions.

**Found by** an independent test of the quarantine.
