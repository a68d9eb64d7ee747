# Speed work that was not released

**Status: not in the product.** It describes [unreleased-speed-work.patch](../experiments/unreleased-speed-work.patch), and its figures are those of that code.

The work ended at a commit called a3b48f7e in these entries, and failed one test under ThreadSanitizer. Its commits are not in this history. The patch applied to 7fbcd3fa gives that code.
Its bug fixes and checks were carried over, and its speed changes were not, since a hundred known bugs came first. Every figure below is of that code, and none is today's.

The sections continue [costly-tenants.md](costly-tenants.md), [events-first.md](events-first.md), [measurements-with-threads.md](measurements-with-threads.md), [rivals.md](rivals.md) and [routing-table.md](routing-table.md).

## Judging a tenant by its time

The limit that followed the rate of events still let 30 sums pass. At full size, on a busy machine, they put the others 750 ms behind. A slice is too short to show such a cost, and it cannot skip matches or walks at all.

So that limit is gone, and each round's work is added up for each tenant instead. One that has lately taken half a core, which is twice its share, at over 1 µs an event, is unloaded when it holds up a round by 2.5 ms. If it replays, it is left behind.
"Lately" is 500 ms, or 50 for a tenant that has come back from being unloaded. The replays of tenants that are left behind now also pause, so as to take a quarter of the time. One event can take 1.5 ms, so short slices alone had still filled the loop.

Tidewater on three brokers, `adverts` and `listings` each ran with bursts as two tenants with quotas on their time. Neither tenant was unloaded or left behind. The changes of `listings` then took up to 9 s, probably because of the share for indexing.

The table has the others' p99 in ms, for Tidewater without bursts on 9 brokers, from one run each. All rows but the first have 400 tenants. 16,000 sums about fill the default quota.
The first column is `bench/load/isolation --seconds 8 --bursts 0` at a3b48f7e, on 32 quiet virtual cores. The last two are earlier runs of 5 or 6 s, at e7ab18c8.

| | **Quiet, fresh clusters** | Their worst second | Quiet, in turn on one cluster | Busy, fresh clusters |
|---|--:|--:|--:|--:|
| One tenant without quotas | 17.4 | 22 | 15.1 | |
| 400 tenants | 19.5 | 28 | 24.1 | 20.5 |
| `uncover` | 17.9 | 29 | 32.3 | 16.4 |
| 30 sums | 20.0 | 58 | 28.7 | 22.5 |
| 100 sums | 17.9 | 22 | 86.0 | 18.9 |
| 16,000 sums | 18.4 | 25 | 26.6 | 43.0 |
| One subscriber in a hundred stalled | 20.0 | 33 | 55.3 | 24.6 |

**On fresh clusters and a quiet machine, none adds over 2.6 ms,** where the aim is 5. The worst second was always the first. Bursts were not measured, and the load ended before the stalled subscribers read again.

The earlier runs miss the aim. On the one cluster, the third, fifth and seventh also had twice the p50. That was not traced: it may be the host, or what the run before had left behind.

## Sooner, and for longer

What matters is how early in a burst the changes begin to wait. These runs had a burst every second, on a shared machine, with the rule in rotation as above. Each pair is the median of six bursts, and single bursts differ from it by a third or more.

| Rule | Tidewater on three | `payments` |
|---|---|---|
| No waiting | 56/96 | 54/97 |
| 2.5 times the lateness beyond 5 ms | 45/118 | 47/92 |
| 2.5 times the least lateness of the last 6 to 12 ms, beyond 3 | 57/113 | |
| 5 times that, beyond 1 | 38/119 | |
| **5 times the lateness beyond 2 ms** | | 36/97 |
| 8 times the lateness | | 40/129 |

Changes lose little by waiting longer, since their fences and rounds are then quicker.

On 80 real machines, whose processors were mostly idle, the p99 of this wait had been 98 to 115 ms. By the code, one late fence raised it at once, and it then took up to 400 ms to fall. A failover does the same, which is the likely reason why
changes had become slower around one. Lateness is now sampled only when a fence passes, and the wait rises no faster than the clock. That was not measured on real machines.

## At a3b48f7e

[Every run](../bench/results/scoreboard-a3b48f7.txt) is kept. With 20 s loads, 9 of the 22 rows were met: `idle`, `double`, `killed`, `frozen`, `site`, `thousand`, `gauges`, `payments` and `rides`.
When six rows were run again on a busier host, `double` and `payments` missed by 2% or less. No random load was met, and seed 285013 did not finish in 80 s.

| Three runs of 10 s, in turn, in ms | 47954efc | a3b48f7e | Target |
|---|--:|--:|--:|
| `nine`: p50 | 27-35 | 7.2-8.4 | 5 |
| Its worst second | 193-229 | 28, 68, 30 | 15 |
| Its change p99 | 258-303 | 74, 123, 72 | 40 |
| Its cores | 8.7 | 13.9-14.7 | 11 |
| `three`: worst second | 13,330-16,515 | 33, 78, 24 | 25 |
| Its change p99 | 11,534-16,253 | 84, 188, 66 | 50 |
| `killed`: longest | 7,840-8,654 | 159-179 | 250 |

The second runs of `nine` and `three` were twice as slow as the others, though the host withheld nothing. That was not traced. Changes at full load are no quicker than at 444463e9, and probably slower,
because they now [give way to events for longer](events-first.md).

**A long run.** The only one was 20 minutes of a random load at a twentieth of the size, on three brokers at 7fbcd3fa, without TLS and on a busy machine. After the first minute memory stayed at 990 to 994 MiB, and disk at
736 to 752. Nothing was wrong, and p99 was 34 ms. No long run of a random load was made at full size.

**Without TLS,** in turn with the baseline 987e097, p99 on `nine` was 15 to 16 ms against 156 to 209, and the worst second 21 to 22 against 193 to 270.

## With threads

At a3b48f7 the three took turns on a quiet machine, for 3 s each (`bench/results/rivals/a3b48f7.txt`). Nothing was wrong in any trial.

| Three runs | Carried, events/s | Broker cores | For each core | Weir's worst against their worst, and best |
|---|--:|--:|--:|--:|
| ActiveMQ | 281-384 | 0.9 | 295-430 | 1,181x, 810x |
| NATS | 15,600-19,800 | 0.7 | 21,300-26,300 | 16x, 13x |
| Weir, 2 brokers | 3.6-3.9 million | 5.4-10.7 | 348,000-698,000 | |

Two brokers carry over twice as much as with one thread, but less for each core. Weir carried 90% or more of its offer, so by the method's own rule it was not saturated. The rivals are held to one core.

## The table again, at 4990b157

The same commands, with seed 81 for the named shapes, and seeds 81 to 90, which had not been seen before. No event was missed. Five runs shared four cores of a busy machine, so the times are rough.

| Load | An edge wants | Pulled for each wanted (1.5) | Updates for a change (1) | Between sites (0.1) | The site pulls | Matching, µs (1) | A change at a relay, µs |
|---|--:|--:|--:|--:|--:|--:|--:|
| Tidewater | 9% | 1.04 | 0.54 | 0.01 | 52% | 0.27 | 1.4 |
| gauges | 15% | 1.11 | 0.90 | 0.00 | 100% | 0.52 | 2.0 |
| payments | 11% | 1.00 | 0.91 | 0.00 | 95% | 0.56 | 2.0 |
| telemetry | 4% | 1.04 | 0.67 | 0.00 | 100% | **1.29** | 1.9 |
| rides | 18% | 1.15 | 0.89 | **0.47** | 99% | 0.60 | 1.9 |
| logs | 6% | 1.00 | 0.41 | 0.03 | 100% | 0.75 | 1.0 |
| listings | 21% | 1.07 | 0.75 | **0.24** | 99% | **1.11** | 1.9 |
| adverts | 15% | 1.02 | 0.90 | 0.02 | 100% | 0.95 | 4.5 |
| Seed 81 | 13% | 1.12 | 0.89 | **0.31** | 100% | **1.03** | 2.4 |
| Seed 82 | 20% | 1.20 | 0.86 | 0.00 | 100% | 0.89 | 2.7 |
| Seed 83 | 14% | 1.47 | 0.67 | 0.01 | 100% | **3.10** | 6.8 |
| Seed 84 | 15% | 1.12 | **1.02** | 0.00 | 46% | 0.82 | 3.5 |
| Seed 85 | 10% | 1.00 | 0.18 | 0.01 | 96% | **1.62** | 0.8 |
| Seed 86 | 17% | 1.27 | 0.79 | 0.09 | 100% | **2.81** | 4.1 |
| Seed 87 | 22% | 1.14 | 0.62 | 0.00 | 100% | **1.19** | 1.6 |
| Seed 88 | 6% | 1.11 | 0.93 | **0.19** | 100% | **3.72** | 7.7 |
| Seed 89 | 17% | 1.09 | 0.95 | **0.11** | 100% | 0.58 | 2.7 |
| Seed 90 | 13% | 1.19 | 0.86 | 0.01 | 100% | **2.14** | 3.2 |

All 18 loads meet the target for precision, 17 that for the first hop, and 13 that between sites. Where the last is missed the boxes pull 99% of the feed or more, so a relay should flood
and send no updates. It does so even on Tidewater: on 80 machines relays sent 0.005 updates for a change. Matching is met on 9 of 18.
