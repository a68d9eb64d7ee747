# A tenant with costly filters falls behind alone

**Status: partly replaced** by [one-account-of-time.md](one-account-of-time.md).

**Problem.** One filter of 2,000 sums is within the default quotas. With it a round ran until its 80 ms were used up, every session at the edge fell behind, and only then was the tenant unloaded. That
happened again each time it came back.

**Decision.** A slice stops running a tenant's checks once they have taken over 10 µs an event, and 2.5 ms of a thread's round. Its sessions then fall behind, as they already did for long strings.
It pays for its replay, which runs 0.25 ms at a time. So it catches up if a burst is within its share, and is unloaded if not. This applies only to a tenant with a quota on its time, at an edge where
another tenant has filters. The cost is that such a tenant can be unloaded at a quarter of a core, where before it could have more for as long as no round ran out of time.

Three brokers of four threads, a tenth of Tidewater without bursts, as 40 tenants (`bench/load/run --costly`). The figures are the other tenants' p99 in ms, from one run of 8 s each on a shared machine.

| | p99 | Worst second |
|---|--:|--:|
| No costly tenant | 7.9, 11.0 | 9.7, 12.0 |
| 2,000 sums, before | 156 | 295 |
| Left behind, and replayed in short slices | 45 | 160 |
| With the last two faults below mended | 8.4 | 10.0 |
| 600 sums | 10.0 | 16.4 |
| 200 sums, which are under 10 µs by the estimate, and took 0.9 cores | 11.8 | 13.1 |

## What was wrong at first

- **Replays of 2.5 ms were too long.** An event waits for about eight turns of a broker, and a turn may replay four times. The others' worst seconds were 70 to 130 ms.
- **The index ran a whole group of events** after the tenant had been left behind, since it had asked about those filters already. That could still use up a round.
- **A tenant that came back was not noticed,** because its filters were still being skipped from the time before. So its replay was neither short nor paid for.

## At full size

Tidewater without bursts, on 9 brokers and 32 quiet cores. One run of 6 s each, in this order on one cluster. The aim is that none adds over 5 ms, so the second and third miss it.

| | p50 | p99 |
|---|--:|--:|
| One tenant without quotas | 9.2 | 17.4 |
| 400 tenants with the default quotas | 9.5 | 23.0 |
| Those, with one subscriber in a hundred stalled | 16.4 | 30.7 |
| Those, with `uncover` | 9.0 | 20.5 |
| Those, with the costly tenant | 15.4 | 573 |

The costly tenant was never unloaded there. The likely reason is that a busy edge has so few turns that the short replay stays within the tenant's share, and after 5 s it was no longer short.
So a tenant that is still behind after a second is now unloaded too. With that, and 500,000 events a second on the three small brokers, the others' p99 was 9.0, against 10.2 without the tenant.
The full-size run has not been repeated. The causes of the other two misses have not been traced.

No ordinary tenant was left behind or unloaded, with bursts, in all of Tidewater as 400 tenants or in a quarter of `adverts` as 10.

## The misses, traced

- **400 tenants.** Their usage was added up in trees of names, which took over 2 ms of each loop ten times a second, and the reviews of sessions looked each tenant up. With arrays and [reviews in slices](cost-of-a-change.md), and other
  work since, one quiet run had a p99 of 16.9 ms. Two seconds of a run with one tenant had 16 and 17.
- **Stalled subscribers.** The scenario gives each a connection of its own, which makes 700 of 400, and an edge's rounds linger longer for more connections. That is the likely cause. A profile showed no cost of the stalling itself. It was not run again at full size.
- **Filters under 10 µs an event.** At 500,000 events a second, 60 sums put an edge of four threads 500 ms behind. So the limit now falls, as far as 2 µs, to what would take half of the broker's threads at the present rate. On the three small brokers the others' p99 was then
  106 ms in the first second and 9 to 17 afterwards, against 14 to 25 without the tenant. **Another such run stayed 2 to 3.7 s behind,** on a machine so busy that turns took 115 ms. Sessions had fallen behind there, and a replay still goes by 10 µs. That may be why.

## Not covered

Matches and the walk through the index cannot be skipped, only checks. And filters that take just under half of the threads count as ordinary. Both can still
delay every session. An index of its own for such a tenant would cure that.
