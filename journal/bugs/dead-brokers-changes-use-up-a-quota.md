# Changes that died with their broker used up a quota

**Found by** `test_refusals_stay_true_through_a_failover`, which failed under both sanitizers.

**How it showed.** After a failover, a tenant with a quota of 2,000 subscriptions was refused the 1,991st.

**Cause.** A broker reports the changes that it has admitted, logged or not. When it dies, the others go on counting what it last reported for eight heartbeat timeouts, and refused requests on that count.
[Reservations](quota-is-taken-once-at-each-broker.md) make such reports prompt, so they made this likelier.

**Fix.** Only usage that is being reported now refuses a request. What is remembered of a silent broker keeps room from being reserved, so the request waits until the count is sure.

**Test.** `TenantTerms.ChangesThatDiedWithTheirBrokerCauseNoRefusal`, seen failing without the fix. Under AddressSanitizer the first test failed 8 times of 8 before, and 0 of 8 after.
`UnsettledCounts.KeepWhatWasUsed...` now asks what may be reserved, where it asked whether a request is refused.

**Cost.** Just after a failover, a request at the quota may wait eight heartbeat timeouts where it was refused at once, or 16 s across a restart.
At first [the wait had no end while failures went on](requests-near-a-quota-wait-while-faults-go-on.md). The fix was kept, since an independent test had 1,507 wrong refusals without it.
