# Leaves and conflation

**Problem.** A price that jumped out of its band looked like a quiet market. A screen that could take five updates a second was 57 s stale after a minute.

## Leaves

| Option | Why not, or why |
|---|---|
| The edge remembers which keys are in each subscription | State for each pair, which a failover must rebuild. The summary must also let through every event of those keys |
| Each event carries its old value, and every matcher tests both | Summaries, relays and the index would all change |
| The old value is logged as a second event | Chosen. Whatever routes events routes it, to just the edges whose filters accepted it. A replay gives the same leaves |

The price is that a keyed publisher's events are matched twice, even if nobody wants leaves. The old value goes without its payload, and not at all if only the payload changed.

It comes *after* its event. The edge then knows at once whether it is a leave. The other way round it would have to wait and see whether the event follows, across the ends of batches and rounds.

A round already had a slow path, for the events that are held during a change. A session with leaves or conflation always takes that, so the fast path gained only the test that drops an old value. Such a session has all its events
held during a change, and not only those from the first disputed one. A snapshot needs that anyway.

## Conflation

It is one queue for each session, in which an event replaces the earlier one of its key and goes to the back. A timer for each key would send events out of order, and the client would drop them as repeats.
Conflating in the client would still carry every tick.

`leaves.pml` checks both together, in 960,000 states. Two of its five shortcuts are easy to fall into:

- **Counting repeated leaves apart from repeated events.** After a failover, an event that had been conflated away comes after all, and the leave that replaced it is dropped as a repeat. The key then stays in for ever.
- **Queueing what a replay repeats.** A session that falls behind keeps its queue. An old event then replaces a newer one, and the client drops the newer one when it comes again.

The model has neither deletions nor series, and `weir_sim --keys` found a fault in each, in 4 of 850 seeds:

- **An event that deletes its key can match a filter.** It then replaced a queued leave as if it had brought the key back, and was itself replaced (seed 339).
- **A client tells repeats apart within each series of IDs.** After a power cut had begun a new series, a failover brought a value of the old one that had been conflated away, after the value that had replaced it (seed 393).
  A conflating session now drops keyed events of an older series.
