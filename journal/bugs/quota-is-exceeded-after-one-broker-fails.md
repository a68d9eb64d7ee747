# A quota was exceeded after one broker failed

**How it showed.** A tenant at its quota kept asking while a broker was killed or restarted. It was given more, and kept it.

**Cause.** A broker's figures left the total as soon as its link broke, before its successor reported them. A broker that took a log over also ignored all usage
elsewhere for a while, so as not to count that log twice.

**Fix.** A report says if its figures may have fallen only because a link broke or a log moved. For eight heartbeat timeouts each broker then believes at least
its earlier figure, corrected for the logs that it has taken or given up. Connections are left out, since a dead broker's must be made again.

**Test.** `AUsedUpQuota.StaysUsedUpWhenABrokerGoes`.

**Cost.** For that time, room that a tenant frees at one broker cannot be used at another. A failover that takes longer still lets it exceed the quota.

**Found by** an independent test of tenants.
