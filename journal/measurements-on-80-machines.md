# Measurements on 80 machines

**Status: a record of measurements, from commit `887bcb0` to `c25208c`.** It holds the figures of the third round on virtual
machines. [The performance page](../docs/performance.md) has a summary.

On 80 brokers in three sites, **no event was lost, repeated, reordered or wrongly delivered** in 33 runs and 28 billion
deliveries, through power losses, a destroyed machine, a pause, packet loss and cut sites. Since the last change to failover, the
loss of a broker has delayed no event by more than 1.42 s.

**Every target for p99 was missed**, but for its growth with the cluster: at full load it was 32
to 35 ms against 15, on machines that give 15 ms when nearly idle. 1,000 machines could not be had. The largest size run was
162 brokers on 204 machines.

[Every run](../bench/results/field/README.md) is listed with its settings and commit.
[The journal](real-machines.md) tells what broke, and has two earlier rounds.

## The machines

107 virtual machines on shared AMD EPYC hosts: 80 brokers and 3 etcd members of 2 cores, and 24 load machines of 4 cores,
each in its clients' site. Round trips between sites were set to 2, 16 and 18 ms. The MTU was 60,000, congestion control
CUBIC, the traffic plaintext, and the settings the defaults. Each run had a fresh cluster.

There were two sets of such machines. The second ran the three full runs and one relay's loss, at c25208c. The first
ran everything else, on commits up to an hour older, and was slower. Both are slower and noisier than a data centre's:

- Every packet passes through tunnels in user space, on the broker's own two cores. The median broker process used 0.12
  of a core and its machine 0.53. The hosts took a further 0.7 from the unluckiest.
- **At a five-hundredth of the load, p99 was already 22 ms on the first set and 15 on the second** (`floor`, `floor-2`). So
  these runs cannot show whether Weir meets 15 or 25 ms on better machines.

The load machines' clocks were within a bound of 9 to 12 ms of the reference, most of which is half the longest round
trip. Over 3 minutes the estimates drifted by up to 7 ms. The generator's own lateness, which counts against the brokers,
was 0.3 ms at the median and about 1 ms at p99. CPU is read from `/proc` by a separate process. Every delivery is checked on
arrival. For missing events, `full-3` and `power-relay-3` audited all 30,000 sessions, and the others about 2%.

## Targets

Times are in milliseconds, and runs lasted 60 s unless a row says otherwise. Nothing was wrong in any.

| Case | Target | Measured | |
|---|---|---|---|
| Full load, 3 minutes, three times | p99 under 15, worst second 25, change 40 | p99 35, 33, 32. Worst second 102, 94, 72. Change p99 100, 96, 96 | **Missed** |
| 30,000 connections | Worst second under 25 | p50 37, p99 104, worst second 172. 19.9 cores | **Missed** |
| Headroom | 4x within 25 | 1x is already over. p99 43 at 1x, 68 at 2x, 131 at 3x and 279 at 4x | **Missed** |
| Growth: 10, 20, 40, 80 brokers | Busiest broker does not grow; p99 by at most 3 | Busiest 0.25, 0.25, 0.24, 0.28 cores. p99 53, 41, 35, 43 | p99 met; CPU **missed** by 0.03, which is about the noise |
| Uncovering | Worst second under 25 | A broad filter flapping on every broker: p99 42, worst second 100 | **Missed**, though no worse than without it |
| Racing | The same | p99 37, worst second 96 | **Missed**, likewise |
| Faults, one at a time | For a broker's loss, longest under 1,500 and that minute's p99 under 25 | Longest 1,240 to 1,418. p99 35 to 56. A full disk refused publishes for a moment | Longest met; p99 **missed** |
| A site cut off for 60 s | Nothing acknowledged is lost | Level 36 s after healing both ways, and 35 s after one way | Met |
| Power loss everywhere | The same | Level 24 s after the loss | Met |
| 1,000 machines | p99 under 25 | The machines could not be had. See [two tiers of relays](#two-tiers-of-relays) | **Not run** |

## Full load

| Run | Deliveries | p50 | p99 | p99.9 | Longest | Median second's p99 | Worst second | Change p99 | Cores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `full-1` | 1.87 billion | 15 | 35 | 66 | 234 | 32 | 102 | 100 | 10.5 |
| `full-2` | 1.90 billion | 15 | 33 | 55 | 176 | 31 | 94 | 96 | 10.7 |
| `full-3` | 1.92 billion | 15 | 32 | 57 | 147 | 31 | 72 | 96 | 10.6 |

![Each second's p99 at full load](../docs/plots/field-full.svg)

No second's p99 was under 25 ms. Within a site and between the near two, p99 was 24 to 32 ms, and to or from the far site 31
to 42.

| Role, in `full-3` | Brokers | Process, cores (median, most) | Whole machine | MB/s sent | Packets/s sent | Memory, MB |
|---|--:|--:|--:|--:|--:|--:|
| Edge only | 47 | 0.10, 0.14 | 0.47 | 7 | 3,200 | 131 |
| Stream backup | 12 | 0.13, 0.17 | 0.58 | 7 | 4,100 | 135 |
| Stream primary | 12 | 0.17, 0.21 | 1.06 | 17 | 7,800 | 150 |
| Relay | 9 | 0.21, 0.23 | 1.01 | 56 | 9,900 | 257 |

Nearly half of each process's time is in the kernel. Edges pulled 1.56 events for each one wanted and made 0.29 summary
updates for each change, and 37 MB/s crossed between sites. An etcd member used 0.05 of a core, and the generator 8.7 cores.
The cluster formed in 2 s, and took its 2M subscriptions in 2.4.

With 30,000 connections the median broker sends 24,000 packets a second instead of 3,000, and its machine uses a whole core.

![p99 as events and changes are multiplied](../docs/plots/field-headroom.svg)

Four times the load, 2M events and 600,000 changes a second, was carried for the whole minute with a p50 of 29 ms. The knee is
about there: the longest delay rose to 1.1 s in its last bursts. The limit is the relays, which send up to 272 MB/s through
their tunnels while their processes use 0.58 of a core.

## Faults

![Each second's longest delivery, through the loss of a broker in each role](../docs/plots/field-faults.svg)

A machine that lost power was first cut off, so that nobody was told, and 0.7 s of each delay is the wait for its silence.
Every broker is also an edge, so each loss includes the failover of 375 sessions. No publisher waited over 1 s.

| Fault | Run | Longest delivery, ms | When it came back | The run's p99 |
|---|---|--:|--:|--:|
| Power loss on a stream's primary | `power-primary-2` | 1,317 | 297 | 42 |
| Power loss on a backup | `power-backup` | 1,274 | 352 | 42 |
| Power loss on a relay, in the far site | `power-relay-2` | 1,418 | 500 | 49 |
| The same, in a near site | `power-relay-3` | 1,240 | 341 | 35 |
| Power loss on an edge | `power-edge` | 1,335 | 369 | 42 |
| A primary's machine destroyed, and an empty one in its place 50 s later. It had all its roles back in 4 s | `destroy-replace`, 120 s | 1,242 | 321 | 38 |
| A primary paused for 5 s | `pause` | 1,318 | 427 | 56 |
| A primary's disk held to 50 operations a second, for 30 s | `slow-disk` | 720 | | 39 |
| A primary's disk full for 25 s. 29,456 publishes were refused, with the reason, until the stream had moved | `full-disk` | 233 | 244 | 40 |
| A primary's clock an hour ahead for 30 s, and then back | `clock` | 159 | | 42 |
| 1% loss between all sites | `packet-loss` | 256 | | 52 |
| The leader of etcd killed | `etcd-lost` | 113 | | 41 |

Two runs before [the last change to failover](failover.md) missed the limit: 1,681 ms for a relay (`power-relay`)
and 1,523 for a primary (`power-primary`). The margin is small, and slower machines would use it up.

The load ran throughout these outages, and until everyone was level:

| Outage | Run | Catching up |
|---|---|---|
| Power loss on every broker and etcd member, for about 5 s | `power-everywhere` | No publisher waited over 8.4 s. The longest delivery took 19 s, and all were level 24 s after the loss |
| The far site cut off for 60 s, both ways | `cut-both` | Links were back within a second of healing, and all were level after 36 s |
| The same, one way | `cut-one-way` | Links were back in about a second, and all were level after 35 s |

During a cut, events flow on each side, but changes wait in all sites, since a fence needs every stream.

![Catching up after a power loss everywhere](../docs/plots/field-power.svg)

## Against flooding

At full load, on the first set of machines. Flooding ran for 20 s, and fell up to 3.6 s behind.

| | Events over links, each second | Pulled for each one wanted | MB/s between sites | Median relay's MB/s | Broker cores | p99 |
|---|--:|--:|--:|--:|--:|--:|
| Summaries | 6.5M | 1.5 | 37 | 55 | 11.3 | 43 ms |
| Flooding | 42M | 10.5 | 69 | 323 | 13.1 | 524 ms |

## Two tiers of relays

This section and the next are from [the second round](../bench/results/field/second-round/README.md), on older code, and
were not run again.

162 brokers, 3 etcd members and 39 load machines, all of one core, at full load on 400 connections for 15 s (`two-tiers`).

| | |
|---|---|
| Correctness | Nothing wrong in 165M deliveries |
| Delivery | p50 68, p99 193, worst second 270 ms. The generator's own lateness was 37 ms at p99 |
| Forming the cluster | 8 s, and 17 s more to take the subscriptions |
| Links for each broker | Median 14, most 31 |
| Control traffic | The median broker sent 156 fences a second, and edges made 0.43 summary updates for each change. Control bytes were not counted apart: in all, the median broker sent 5.5 MB/s in 3,100 packets |
| Broker CPU | 19.0 cores. Median 0.12, busiest 0.16 |
| etcd | 0.09 of a core and 44 kB/s for the median member, and a database of 5 MB |

With 30,000 connections and two relays killed, the run was still draining after 100 s and was stopped, so it has no verdict.

## An MTU of 1,500

Six brokers with a tenth of the filters and changes, for 15 or 20 s. The two MTUs were on different sets of machines, and
the second set was quicker. That difference hides any cost in time or CPU: what shows is the packets.

| Events/s | MTU | Packets/s from the median broker | MB/s | Broker cores | Median machine's cores | p99 |
|--:|--:|--:|--:|--:|--:|--:|
| 50,000 | 60,000 | 8,700 | 5.0 | 1.3 | 1.08 | 43 ms |
| 50,000 | 1,500 | 12,400 | 5.5 | 1.0 | 0.94 | 30 ms |
| 250,000 | 60,000 | 10,100 | 19.7 | 1.7 | 1.16 | 59 ms |
| 250,000 | 1,500 | 24,700 | 21.2 | 1.3 | 1.02 | 40 ms |
