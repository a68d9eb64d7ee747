# Where the time goes on 80 machines

**Status: a record** of `692bf544`, before the redesign.

## The questions

One machine cannot say whether the brief's cluster is busy or waiting, since 80 brokers and their load fill its cores. On machines of their own:

1. How far is Tidewater from the least time that those machines need?
2. Do the brokers compute, send, write or wait, and for what?
3. Which machines are last, and why?
4. What gives way first under more events, more connections and a load that the index handles badly?

## The machines

There were 80 brokers and 24 load machines, each with 4 virtual cores (AMD EPYC) on shared hosts, in three sites with round trips of 2, 16 and 18 ms. Clients ran in their own sites, with the
operator's credential. The MTU was 60,000, and packets passed through tunnels that ran on the same cores. Every run had TLS, default settings and a fresh cluster.
`bench/field/machine` sampled each machine twice a second, and `bench/field/breakdown` made [the breakdowns](../bench/results/field/time-80). Times are in ms unless a row says otherwise.

**The hosts withheld over half of the processor time of two or three machines throughout.** One of them, b1, led a stream. That was not planned, and it decides the tail of every run but the last two.

## The limit

*Computed.* An event crosses five links inside a site, at about 1 ms each through these tunnels: to the primary, to the backup and back, from the relay to the edge, and to the client. It waits 1 ms
for a flush, and crosses once between sites, in at most 9 ms. So the slowest pair of sites needs 15 ms, and that is the least p99. The median pair needs 7 ms.
A change needs a round trip to the furthest stream, and then one to its client and one to its group's backup with a flush, which makes 27 ms.

*Measured.* The *floor* is a program that forwards the same events over the same hops, in batches of 1 to 2 ms, with no TLS, disk or matching. It gives b1 a primary's place too, and delivered the expected 17.2 records for each.

## The table

Tidewater has 2 million filters, 500,000 events and 150,000 changes a second, and ran for 20 s. Each cell has the three runs.

| | Weir | Floor, two runs | Computed limit |
|---|--:|--:|--:|
| **How long it took** | | | |
| Delivery, median | 18, 18, 17 | 15, 15 | 7 |
| Delivery, slowest 1% | 475, 901, 180 | 503, 217 | 15 |
| The same, in the worst second | 983, 1,868, 483 | 1,028, 560 | 15 |
| The same, within site c, which had no starved machine | 31, 29, 23 | | 7 |
| Change, median | 172, 180, 102 | | 27 |
| Change, slowest 1% | 1,114, 1,868, 508 | | 27 |
| **When the brokers finished a phase** | **Half** | **Nine tenths** | **The last** |
| Forming the cluster, s | 10.8, 6.6, 7.5 | 11.6, 6.8, 7.9 | 12.2, 7.6, 8.1 |
| Taking their filters, s, sampled once a second | 5.0, 2.6, 2.9 | 5.4, 5.5, 4.7 | 5.6, 5.7, 4.8 |
| A turn of the loop, p99 | 1.5, 1.5, 1.5 | 5, 6, 4 | **197, 197, 197** |
| Reading a peer's socket, p99 | 0.9, 1.0, 0.9 | 4, 7, 3 | **164, 164, 82** |
| A change, p99 | 1,049, 1,835, 524 | 1,311, 2,097, 524 | 2,097, 2,097, 655 |
| **What a machine's four cores did** | **The quickest nine tenths** | **b1** | |
| The broker computed | 0.32, 0.33, 0.32 | 0.39, 0.45, 0.32 | |
| It sent and received, TLS included | 0.23, 0.22, 0.23 | 0.27, 0.27, 0.32 | |
| The tunnels, the kernel's other work and the sampler | 1.14, 1.13, 1.15 | 0.34, 0.28, 0.56 | |
| The host withheld them | 0.03, 0.04, 0.03 | **2.25, 2.34, 2.04** | |
| Idle | 2.3, 2.3, 2.3 | 0.8, 0.7, 0.8 | |
| Threads that were ready and had no core | 0.11, 0.12, 0.12 | 0.70, 0.84, 0.64 | |
| Share of the time for which the disk worked | 19%, 26%, 27% | 68% in the third run | |
| **What an event waited for, mean, in the third run** | | | |
| From appended to saved on both disks | 4.1 | **45.7** | 3 |
| One flush | 1.0 | 16.7 | |
| Sockets and output queues, at each hop | 0.2 to 0.8 | 5 to 11 | |
| A batch to fill: the entry, the relay, the round | 0.4, 0.5, 0.3 | | |
| The round, which matches and encodes | 0.5 | 9.3 | |
| **What a change waited for** | | | |
| Its fence, which needs every stream | **76 of 128** | 79 of 220 | 22 |

Time on sockets is measured by the clock and not by the processor, so on b1 it includes time that was withheld. Nothing was wrong in any of these runs.

## Why the last were last

**The brokers mostly wait, and the tail is one slow machine.** Nine tenths of them used a seventh of their cores, and matching and encoding were 0.5 ms of an event's 17.
The last two or three had no more work than the others. Their hosts gave them under half of their cores, and b1's turns then took 130 times as long as the median broker's.

- A twelfth of the events pass through b1, which is more than 1%. So b1 alone sets the cluster's p99. Events from its site had a p99 of 279 to 1,442, and those from the other two 23 to 88, except for 401 in the run with a failover.
- Every change waits for every stream. So the median broker's changes were as slow as b1's.
- Weir did not move the stream. Only in the second run did b1 stall for long enough to be failed over, and it had the stream back 5 s later.
- The floor cannot move anything either, and is as slow. Being near the floor therefore says nothing about the tail. The limit that counts is a cluster that goes round a slow machine, and site c shows about what that would give: 23 to 31.

The next slowest were a1 and c1, and then the relays. Those two and b1 also ran etcd, whose time counts as their broker's.

## Harder loads

Each is one run of 10 or 12 s.

| Load | p50 | p99 | Change p99 | Brokers' cores | What gave way |
|---|--:|--:|--:|--:|---|
| 30,000 connections | 62 | 2,228 | 3,277 | 60 | Each broker made 32,000 writes a second, and sockets took 0.43 of its 0.74 cores. The starved machines could not keep up, and output for peers waited up to 6 s |
| `--shape random --seed 413065` | 25 | 121 | 410 | 70 | The relays' loops were 93% busy, and each sent 220 MB a second. An edge used 0.8 cores |
| Eight times the events and changes | 59 | 3,801 | 11,010 | 85 | **The relays' loops were 100% busy,** and lanes paused 71 times, while an edge used 0.9 of its 4 cores. Latency rose in every second |

The last run did not end in its 100 s. Three load machines of site b were stopped before they had finished their audits. The one whose log was read had waited 70 s after its last
deliveries before it began its audit, and the cause was not traced. Its figures are those of the other 21, which found nothing wrong, so it does not show that nothing was lost.

## What follows

1. **Move a slow machine's roles.** It is the whole difference between a p99 of about 30 and one of 180 to 900, and no saving of processor time can give that.
2. **Divide the relays.** They are full at eight times the rate, and nearly so on one random load of the ordinary size, while three quarters of the edges' cores are idle.
3. **Send fewer packets.** With the tunnels, they cost four times what the brokers compute. The median is within 1.2 times the floor's, and 2.5 times the computed limit.

*Wrong guess:* that these machines would be like those of [the last sitting](threads-on-80-machines.md), where the same load had a p99 of 43 to 57. The medians agree. There, no stream's primary was starved.
