# A quota is exceeded if a failure follows a moved log

**How it showed.** A broker restarted, a tenant used up its quota, and then its own broker was paused. It got twice the quota.

**Cause.** While counts are unsettled, each broker believes at least an earlier figure. A second failure made that time longer, but kept the figure from before the first.

**Fix.** Each failure takes the figure that is believed at that moment.

**Test.** `UnsettledCounts.KeepWhatWasUsedBetweenTwoFailures`.

**Cost.** None beyond that of [the first fix](quota-is-exceeded-after-one-broker-fails.md).

**Found by** an independent test of the fixes for tenants.
