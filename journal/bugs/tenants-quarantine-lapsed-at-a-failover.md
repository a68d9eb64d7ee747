# A tenant's quarantine lapsed at a failover

**How it showed.** A tenant was in quarantine for two fatal sessions. When the broker that led one of them was restarted, its other sessions were let in, and crashed more brokers.

**Cause.** The quarantine followed the usage tree's count at once, and nobody reports a session while its group moves.

**Fix.** At each broker a quarantine ends only after eight heartbeat timeouts without grounds, which is how long other counts are distrusted after a failure.

**Test.** `ATenantsQuarantine.LastsWhileTheFatalSessionsGoUnreportedForAFailoversTime`.

**Cost.** A tenant's sessions return that much later after a fatal one is deleted.

**What is left.** The quarantine is only in memory. A broker that has just started serves the tenant until the counts reach it (`...StillLapsesWhenAllBrokersRestart`), and so does one that
has been without them for longer than that (`...StillLapsesIfTheFatalSessionsGoUnreportedForLong`). Waiting for the root would not be enough, since the root may not have heard either. Keeping the quarantine in the tenant's record has not been tried.

**Found by** an independent test of the quarantine.
