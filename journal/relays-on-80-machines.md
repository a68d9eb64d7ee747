# The redesigned brokers on 80 machines

**Status: a record.**

## The questions

Eighty brokers and their load fill one machine's 32 cores, so there they measure a shortage of processors. [Lanes and blocks](lanes-and-blocks.md), [the grant](flooding-by-grant.md) and the two threads have never run on machines of their own.

| Question | The fewest machines that answer it |
|---|---|
| What does a network that is short of packets look like from a broker, and what pace of writes suits it? | 9 brokers and 3 load machines, each with the connections and deliveries that it has in the whole cluster |
| How far is Tidewater from the floor, where does the rest go, and what does the second tier add? | 80 and 24, which is the cluster that the targets name |
| Do 30,000 connections, the five random loads that filled the relays, and the hard families keep up? Which role is busiest? | The same |
| What do a lost site and a lost machine cost, and who floods afterwards? | The same |
| Do 1,000 brokers stay near the latency of 80? | The same, with 12 or 13 brokers on each |
| Does each doubling of the brokers carry 1.7 times the events? | The same, and then a half and a quarter of the brokers' machines |

## The machines

Each had 4 virtual cores (AMD EPYC) on shared hosts. The three sites had round trips of 2, 16 and 18 ms, and clients ran in their own sites. The MTU was 60,000, and packets passed through tunnels that ran on the same cores.
Every run had TLS, default settings and a fresh cluster. Times are in ms unless a row says otherwise.

**The hosts were busy.** They withheld over a core from 6 to 26 of the 104 machines in the four runs where that was counted, and up to 2.9 from the unluckiest. Each sitting therefore began with three spare machines in each site. The three that lost most in a trial of six seconds were left out,
and those that lost least held the streams. That flatters Weir and the floor alike. The *floor* forwards the same events over the same hops, with no TLS, disk or matching. Each of its runs delivered the expected 17.2 records for one published.

## The first sitting, at 4434ec24

| Run | p50 | p99 | Worst second | Longest | Change p99 | Cores | Load machines that finished |
|---|--:|--:|--:|--:|--:|--:|--:|
| [The floor](../bench/results/field/relays-80/first-floor-1.json) | 22 | 127 | 253 | | | | 24 |
| [Tidewater](../bench/results/field/relays-80/first-tidewater.json) | 28 | 160 | 328 | 669 | 434 | 45 | 24 |
| [Random 467911](../bench/results/field/relays-80/first-random-467911.json) | 1,933 | 11,534 | 13,894 | 21,028 | 19,923 | 106 | 11 |
| [A site is cut off](../bench/results/field/relays-80/first-site-lost.json) | 63 | 28,836 | 30,933 | 33,453 | 39,846 | 43 | 24 |
| [Random 413065](../bench/results/field/relays-80/first-random-413065.json) | 58 | 6,160 | 8,126 | 11,466 | 13,369 | 76 | 19 |
| [Random 285013](../bench/results/field/relays-80/first-random-285013.json) | 557 | 8,389 | 8,913 | 9,188 | 8,126 | 88 | 2 |
| [Two or three words in a text](../bench/results/field/relays-80/first-keywords.json) | 113 | 8,913 | 9,699 | 11,267 | 12,321 | 93 | 23 |
| [3M events a second](../bench/results/field/relays-80/first-sixfold.json) | 94 | 1,704 | 1,933 | 3,039 | 1,442 | 69 | 13 |
| [1,000 brokers](../bench/results/field/relays-80/first-thousand.json) | 59 | 426 | 1,638 | 6,958 | 2,949 | 82 | 24 |
| [30,000 connections](../bench/results/field/relays-80/first-connections.json) | 63 | 803 | 1,343 | 3,490 | 1,376 | 65 | 21 |
| [The floor](../bench/results/field/relays-80/first-floor-2.json) | 20 | 69 | 84 | | | | 24 |

The other load machines were stopped while they checked their deliveries, so their figures are missing, and those runs do not show that nothing was lost. Those that finished found nothing wrong.

It led to [paced writes](pace-of-writes.md), [another way to take over a site](a-lost-site.md) and [larger jobs](relay-jobs.md#a-backlog-makes-larger-jobs).

## The second sitting, with those three

| Run | p50 | p99 | Worst second | Longest | Change p99 | Cores |
|---|--:|--:|--:|--:|--:|--:|
| [The floor](../bench/results/field/relays-80/second-floor.json) | 16 | 50 | 138 | | | |
| [Tidewater](../bench/results/field/relays-80/second-tidewater.json) | 20 | 74 | 135 | 412 | 213 | 41 |
| [Random 413065](../bench/results/field/relays-80/second-random-413065.json) | 29 | 344 | 967 | 1,484 | 1,507 | 66 |
| [The same at 4434ec24](../bench/results/field/relays-80/second-random-413065-before.json) | 31 | 451 | 1,311 | 2,033 | 1,540 | 66 |
| [A site is cut off](../bench/results/field/relays-80/second-site-lost.json) | 39 | 2,884 | 3,736 | 4,215 | 3,473 | 38 |
| [A machine is cut off](../bench/results/field/relays-80/second-machine-lost.json), and nothing is borrowed | 23 | 258 | 1,016 | 2,669 | 639 | 42 |
| [The same at 4434ec24](../bench/results/field/relays-80/second-machine-lost-before.json) | 21 | 156 | 303 | 838 | 352 | 40 |
| [Random 285013](../bench/results/field/relays-80/second-random-285013.json) | 45 | 14,418 | 15,991 | 19,418 | 22,544 | 80 |
| [The same at 4434ec24](../bench/results/field/relays-80/second-random-285013-before.json) | 54 | 7,209 | 8,651 | 11,996 | 13,631 | 78 |

Every load machine finished, and nothing was wrong. It showed that borrowing must stay for the loss of one machine, and that relays [took pauses for dear filters](pauses-and-the-bypass.md).

## The third and fourth sittings, with pauses told from dear filters

Both have all the changes above. The fourth is 0aa8c648, and the third lacks only some other commits that came in meanwhile. The fourth's hosts were the quietest of all.

| Sitting | Run | p50 | p99 | Worst second | Longest | Change p99 | Cores |
|---|---|--:|--:|--:|--:|--:|--:|
| Third | [Random 285013](../bench/results/field/relays-80/third-random-285013.json) | 32 | 205 | 303 | 589 | 451 | 78 |
| | [The floor](../bench/results/field/relays-80/third-floor.json) | 16 | 50 | 57 | | | |
| | [Random 467911](../bench/results/field/relays-80/third-random-467911.json) | 254 | 2,949 | 3,867 | 5,042 | 6,554 | 106 |
| | [Two or three words in a text](../bench/results/field/relays-80/third-keywords.json) | 35 | 573 | 1,343 | 1,453 | 1,737 | 83 |
| | [1,000 brokers](../bench/results/field/relays-80/third-thousand.json) | 45 | 152 | 201 | 417 | 377 | 82 |
| Fourth | [The floor](../bench/results/field/relays-80/fourth-floor.json) | 18 | 43 | 317 | | | |
| | [Tidewater](../bench/results/field/relays-80/fourth-tidewater.json), and [its breakdown](../bench/results/field/relays-80/fourth-tidewater.txt) | 20 | 49 | 72 | 200 | 139 | 48 |
| | [30,000 connections](../bench/results/field/relays-80/fourth-connections.json) | 59 | 213 | 434 | 854 | 516 | 64 |

No relay bypassed matching in any of them, and nothing was wrong. The random loads and the words were audited for missing events in only a few sessions. On 467911 the relays' matching is the limit: one used 1.4 cores, and was 0.4 s behind on a quiet host.

### The most events

These have Tidewater's filters and changes, and no bursts. Each ran for 8 s.

| Brokers | Events a second | p50 | p99 | Cores | Kept up | What was late |
|--:|--:|--:|--:|--:|---|---|
| 20 | [1.5M](../bench/results/field/relays-80/third-1.5M-on-20.json) | 27 | 139 | 21 | Yes | |
| 20 | [2.5M](../bench/results/field/relays-80/fourth-2.5M-on-20.json) | 62 | 229 | 29 | Yes | |
| 40 | [2.5M](../bench/results/field/relays-80/third-2.5M-on-40.json) | 36 | 4,850 | 39 | No | One relay, whose host withheld 2.5 cores |
| 40 | [3.5M](../bench/results/field/relays-80/fourth-3.5M-on-40.json) | 86 | 4,850 | 49 | No | Relays that were primaries too, and ran etcd or lost a core |
| 80 | [4M](../bench/results/field/relays-80/third-4M-on-80.json) | 38 | 4,981 | 73 | No | A few relays, of which the worst lost 2 cores |
| 80 | [5M](../bench/results/field/relays-80/fourth-5M-on-80.json) | 55 | 3,539 | 94 | No | Not traced. Only 3 load machines finished their checks |

In two other runs, one and two load machines did not finish theirs. In the fourth sitting the busiest load machine used over 3 of its 4 cores in each, so the load is near its own limit.

**Doubling the brokers was not shown to add capacity.** The medians are good up to 5M, but one late relay decides p99, and a larger cluster has more relays to be late. All three sizes also have four lanes, so a relay's share of the events does not fall.
In a site of 13 or 14, the second block's relays wrap round the ring onto the primaries, while the backups have the least to do.

## The fifth sitting, at dc47574e

This build has the other changes of the same day too. Each row is one run. In every run some broker's host withheld 1.5 to 2.3 cores.

| Run | p50 | p99 | Worst second | Longest | Change p99 | Cores |
|---|--:|--:|--:|--:|--:|--:|
| [The floor](../bench/results/field/relays-80/fifth-floor.json) | 15 | 30 | 43 | | | |
| [Tidewater](../bench/results/field/relays-80/fifth-tidewater.json) | 21 | 53 | 88 | 259 | 135 | 44 |
| [30,000 connections](../bench/results/field/relays-80/fifth-connections.json) | 44 | 152 | 303 | 441 | 418 | 60 |
| [Tidewater with copies in two sites](../bench/results/field/relays-80/fifth-two-sites.json) | 22 | 70 | 96 | 242 | 172 | 43 |
| [The same, and a site is cut off](../bench/results/field/relays-80/fifth-site-lost.json) | 42 | 3,342 | 4,588 | 5,301 | 4,194 | 39 |
| [A machine is cut off](../bench/results/field/relays-80/fifth-machine-lost.json) | 20 | 52 | 287 | 665 | 152 | 45 |
| [1,000 brokers, and a machine is cut off](../bench/results/field/relays-80/fifth-thousand-machine-lost.json) | 41 | 360 | 1,901 | 2,583 | 1,671 | 84 |
| [Random 261580](../bench/results/field/relays-80/fifth-random-261580.json) | 31 | 129 | 209 | 773 | 311 | 70 |
| [Random 760001](../bench/results/field/relays-80/fifth-random-760001.json) | 32 | 152 | 221 | 725 | 352 | 72 |
| [The family `scores`](../bench/results/field/relays-80/fifth-scores.json) | 26 | 225 | 344 | 490 | 885 | 67 |
| [The family `clauses`](../bench/results/field/relays-80/fifth-clauses.json) | 50 | 4,850 | 5,505 | 6,390 | 7,340 | 102 |
| [The family `boxes`](../bench/results/field/relays-80/fifth-boxes.json) | 51 | 2,884 | 5,898 | 10,334 | 7,995 | 118 |
| [4M events a second](../bench/results/field/relays-80/fifth-4M.json) | 68 | 7,602 | 7,995 | 9,114 | 11,796 | 69 |
| [The same with six lanes in two blocks](../bench/results/field/relays-80/fifth-4M-six-lanes.json) | 48 | 4,850 | 8,913 | 13,337 | 12,845 | 70 |
| [Tidewater with six lanes in two blocks](../bench/results/field/relays-80/fifth-tidewater-six-lanes.json) | 23 | 68 | 86 | 159 | 172 | 46 |

Nothing was wrong, but two load machines were stopped while they checked the first run of 4M. The random loads, the families and 4M were audited for missing events in only a few sessions. A run of random 467911 was lost to a mistake in its command.

- **Tidewater's p99 is 1.8 times the floor's here,** where the fourth sitting had 1.14 and the second 1.5. Weir's figure hardly moved between the last two, and the floor's did.
- **Two families fall behind.** On `boxes` the relays' matching is the limit: relays on quiet hosts were 0.2 s behind with 1.3 cores of workers, and matching was bypassed 87 times. On `clauses` only one site was late, whose first tier had a relay that lost 2.1 cores.
- **Six lanes do not carry 4M either.** With four lanes, the output of three relays waited over a second. With six, the two latest relays had lost 1.4 and 2.1 cores.

## Where the time goes

This is [Tidewater in the second sitting](../bench/results/field/relays-80/second-tidewater.txt): 2 million filters, 500,000 events and 150,000 changes a second, for 15 s. The limits are [computed as before](time-on-80-machines.md#the-limit), with 1 ms for the second tier's hop.

| | Weir | Floor | Computed limit |
|---|--:|--:|--:|
| **How long it took** | | | |
| Delivery, median | 20 | 16 | 8 |
| Delivery, slowest 1% | 74 | 50 | 16 |
| Change, median | 80 | | 29 |
| Change, slowest 1% | 213 | | 29 |
| **When the brokers finished a phase** | **Half** | **Nine tenths** | **The last** |
| Forming the cluster, s | 4.5 | 4.7 | 5.3 |
| Taking their filters, s | 1.3 | 2.0 | 3.5 |
| A turn, p99 | 3.6 | 16 | 49 |
| A change, p99 | 115 | 229 | 393 |
| **What the four cores did, in the quickest nine tenths** | **An edge** | **With a relay** | **With a primary** |
| The shard | 0.23 | 0.16 | 0.19 |
| Transit | 0.19 | 0.33 | 0.27 |
| Workers | 0.00 | 0.03 | 0.00 |
| Of all three, sockets and TLS | 0.14 | 0.17 | 0.20 |
| The tunnels, the kernel's other work and the sampler | 0.69 | 0.81 | 0.97 |
| Withheld by the host | 0.43 | 0.32 | 0.27 |
| Idle | 2.4 | 2.3 | 2.2 |
| Share of the time for which the disk worked | 12% | 8% | 11% |
| **What an event waited for** | **Mean** | **p99** | |
| Its entry's tick | 1.8 | 4 | |
| Being saved on both disks | 4.8 | 29 | |
| Output and sockets, at each of five hops | 0.7 | 5 | |
| A relay's batch | 0.1 | 2 | |
| Its round to begin, and the round | 1.6 | 8 | |
| **What a change waited for:** its fence | 54 of 74 | 131 | |

**The brokers mostly wait.** They use an eighth of their cores, and packets cost more than all that they compute. An event's time is the distance, the save and five hops. A change's is the slowest of twelve streams through two tiers of relays.
The last brokers had no more work than the others. The last three were relays whose hosts withheld 1.9 to 2.4 cores, and they kept their roles.
