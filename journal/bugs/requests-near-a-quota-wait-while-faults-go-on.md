# Requests near a quota waited for as long as faults went on

**Found by** `tests/promises/run --seed 183375`, after [a dead broker's count was made to delay a request](dead-brokers-changes-use-up-a-quota.md) instead of refusing it.

**How it showed.** A tenant with a quota of nine subscriptions got no answers for 48 to 50 s, while brokers failed one after another. Its new names waited too.

**Cause.** There were two. Each failure carried the remembered peak of usage elsewhere forward, so the peak never fell while failures were less than eight heartbeat timeouts apart.
And a reservation was granted whole or not at all, so a request that lacked one resource held up every request that asked with it.

**Fix.** Each remembered count is forgotten after sixteen heartbeat timeouts, whatever has failed since. An answer grants all that was asked for and is available, even if something else is short,
and waiting requests try again whenever they could get further.

Eight timeouts for each count would have been simpler. But one failure unsettles the counts several times, and a second one may delay the failover, so that would have let a quota be exceeded where it was not before.

**Test.** `UnsettledCounts.FallEvenWhileABrokerKeepsRestarting` and `TenantTerms.ARequestThatWaitsForOneQuotaDoesNotHoldUpThoseForAnother`, both seen failing. `tests/model/reservation.pml` is new.

**Cost.** If failures keep a log's usage from being reported for over sixteen timeouts, its room can be taken a second time. A request can still wait for that long, and for one pause of up to 32 heartbeats.
That bounds only the wait that failures cause. [The wait for room that others keep retaking](subscribe-near-a-quota-starves.md) has no bound.

**Wrong guess.** A story in which a new session waited behind a subscription passed without the fix. Names go on at once after a pause while changes are compiled first, so those two happened to ask apart.
