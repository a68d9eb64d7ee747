# Counts of usage that name their logs

**Status: stands.** It replaces the timers of "A refusal" in [fresh-proof.md](fresh-proof.md).

## The problem

[An independent check](checking-clients-and-tenants.md) found two wrong answers about quotas.

1. What a tenant used in a log with no primary could be taken again: 30 subscriptions under a quota of 20. A dead broker's usage was remembered only as a floor under the others', and only for sixteen heartbeat timeouts.
2. A subscribe was refused for up to 400 ms after an unsubscribe at another broker.

Both came from guessing, by the clock, whether a count could be trusted.

## Room that is out of sight

Each broker now adds a hash of each log that it leads to its report. A sum that equals the cluster's shows that a count has every log once.

| Option | Verdict |
|---|---|
| While a log is missing, take the last whole total as a bound on what it holds | Not built. A tenant above half of its quota would wait for as long as the log is away |
| Each broker adds up the falls that it sees in the others' usage | Not built. One update can have a fall and a rise, which hide each other |
| Each broker may use one part in N of the room that was left | Not built. A tenant at one broker of 80 would get an eightieth |
| Store each broker's ceiling in etcd | Not built. It would survive a cold start, but every reservation would need etcd |
| **The node that loses a child keeps that child's last report as a reservation, until its own count is whole** | Chosen. It is as exact as the report, and reservations already make requests wait without refusing them |

A new root has kept nothing, so it grants nothing until it has had one whole count. A count that is not whole refuses nothing. That deleted the earlier counts with their three timers, and the marks of unsettled readings.

**Cost.** If the first stream changes its primary or restarts while another log is away, new names and subscriptions of tenants with quotas wait for that log. The alternative was a wrong answer. A request that is plainly beyond its quota waits for as long as any log is away, unless the broker's own usage refuses it.

*Wrong guess:* that it would do to release everything at once, when the count is whole. An independent test restarted one broker five times while a group was away. Its room was kept five times over, and a tenant with 85 of its 1,000
subscriptions had to wait. A node now releases what it has kept since its count last covered the same logs. What a child was itself keeping stays until the count is whole. One case is not covered: a missing log returns, is granted more room and goes
again, all while a second broker's logs are away too. That growth is then forgotten when the second is back.

## Room that has just been freed

| Option | Verdict |
|---|---|
| A young change asks for a reservation in place of being refused, for six heartbeats | Built, and dropped. The pauses between tries doubled up to 4.8 s, and only 129 of 200 requests beyond a quota had been refused after ten seconds. It also rested on a timer |
| Acknowledge an unsubscribe only once the root has heard of it | Not built. Every unsubscribe would pay |
| **A census: the root has every broker report, and then answers** | Chosen. A refusal takes two round trips through the tree, and is exact |

A tenant that keeps asking beyond its quota makes each broker send two small messages every 20 ms. New sessions keep their wait of six heartbeats, because deletions are counted lazily.

## Checks

`reservation.pml` has the dead broker's log, a root that keeps its room and a new root. Its shortcuts `FORGET_AFTER_A_TIME` and `ANSWER_WITHOUT_A_COUNT` break it. The census is not modelled. The stories are in `stale_counts_test.cpp`.

*Wrong guess:* that the story's desks were in groups which the dead broker did not hold. It named the groups off by one, and did not notice since it never waited for an answer.

`ARequestThatWaitsForOneQuotaDoesNotHoldUpThoseForAnother` relied on the deleted timer to make a request wait after a failover. It now uses groups that cannot fail over. [The starving subscribe](bugs/subscribe-near-a-quota-starves.md) is as it was, at 52 s.
