# The redesign on 80 machines

**Status: not in the product.** It describes [unreleased-speed-work.patch](../experiments/unreleased-speed-work.patch), and its figures are those of that code.

## The questions

One machine cannot carry 80 brokers and their load through a burst, so its row `eighty` measures a shortage of processors. [The 27 machines](threads-on-27-machines.md) had no floor
beside them, and each of their edges had three times the connections. That leaves:

1. With cores of their own, real links and TLS, how far above the floor are 80 brokers, and where does the rest go? The lingers were chosen where a packet costs a tenth of what it costs there.
2. Does that hold with 30,000 connections, other shapes, four times the load, a machine without power and a lost site?
3. Can 1,000 brokers carry the full load with TLS? On one machine a fiftieth of it takes 25 cores. The same 80 machines are the fewest that have the cores, with 12 or 13 brokers on each.

The first is asked before the defaults are settled, and all three of the final code.

## The machines

There were 80 brokers and 24 load machines, each with 4 virtual cores on shared hosts, in three sites with round trips of 2, 16 and 18 ms. Clients ran in their own sites. The MTU was 60,000, and packets
passed through tunnels that took about a core of each machine. Processors can differ twofold between machines, and the hosts withheld up to 2.4 cores from the unluckiest.
All runs had TLS, default settings and a fresh cluster. Times are in ms.

The *floor* is a program that forwards the same events over the same hops, with no TLS, disk or matching. Each of its runs delivered the expected 17.2 records for one published.

## Before the defaults were settled, at 7fbcd3fa

| Run | Seconds | p50 | p99 | Worst second | Longest | Change p99 | Cores |
|---|--:|--:|--:|--:|--:|--:|--:|
| [The floor](../bench/results/field/threads-80/first-floor-1.json) | 15 | 18 | 50 | 58 | 142 |  |  |
| [Tidewater](../bench/results/field/threads-80/first-tidewater.json) | 15 | 19 | 60 | 156 | 412 | 262 | 39 |
| [47954efc](../bench/results/field/threads-80/first-released.json) | 15 | 33 | 96 | 125 | 316 | 205 | 20 |
| [A linger of 750 µs](../bench/results/field/threads-80/first-linger-750us.json) | 15 | 20 | 66 | 90 | 173 | 213 | 29 |
| [The floor](../bench/results/field/threads-80/first-floor-2.json) | 15 | 16 | 44 | 60 | 304 |  |  |
| [1,000 brokers](../bench/results/field/threads-80/first-thousand.json) | 15 | 38 | 70 | 78 | 189 | 160 | 51 |

Events were near the floor, and a longer linger saved ten cores but no time. Changes were slow, which led to [delay-of-a-change.md](delay-of-a-change.md).

## At a3b48f7e

The runs are in their order. The last four had other machines, and no floor.

| Run | Seconds | p50 | p99 | Worst second | Longest | Change p99 | Cores |
|---|--:|--:|--:|--:|--:|--:|--:|
| [The floor](../bench/results/field/threads-80/floor-1.json) | 15 | 16 | 43 | 54 | 117 |  |  |
| [Tidewater](../bench/results/field/threads-80/tidewater-1.json) | 60 | 18 | 57 | 104 | 216 | 139 | 38 |
| [Copies in two sites](../bench/results/field/threads-80/two-sites-1.json) | 15 | 19 | 49 | 90 | 177 | 143 | 37 |
| [The floor](../bench/results/field/threads-80/floor-2.json) | 15 | 15 | 31 | 35 | 95 |  |  |
| [Tidewater](../bench/results/field/threads-80/tidewater-2.json) | 60 | 17 | 43 | 84 | 171 | 127 | 39 |
| [Copies in two sites](../bench/results/field/threads-80/two-sites-2.json) | 15 | 19 | 66 | 88 | 191 | 152 | 38 |
| [30,000 connections](../bench/results/field/threads-80/connections.json) | 15 | 38 | 475 | 885 | 3,875 | 803 | 51 |
| [`adverts`](../bench/results/field/threads-80/adverts.json) | 15 | 23 | 80 | 111 | 218 | 500 | 49 |
| [The floor](../bench/results/field/threads-80/floor-3.json) | 15 | 15 | 37 | 44 | 166 |  |  |
| [`gauges`](../bench/results/field/threads-80/gauges.json) | 12 | 19 | 61 | 115 | 168 | 270 | 41 |
| [`payments`](../bench/results/field/threads-80/payments.json) | 12 | 21 | 80 | 125 | 235 | 242 | 40 |
| [`telemetry`](../bench/results/field/threads-80/telemetry.json) | 12 | 21 | 90 | 172 | 288 | 295 | 42 |
| [`rides`](../bench/results/field/threads-80/rides.json) | 12 | 22 | 63 | 82 | 203 | 156 | 42 |
| [`logs`](../bench/results/field/threads-80/logs.json) | 12 | 21 | 76 | 152 | 206 | 258 | 45 |
| [`listings`](../bench/results/field/threads-80/listings.json) | 12 | 26 | 84 | 143 | 654 | 295 | 48 |
| [The floor](../bench/results/field/threads-80/floor-4.json) | 15 | 16 | 40 | 58 | 144 |  |  |
| [Random 467911, cut short](../bench/results/field/threads-80/random-467911.json) | 12 | 524 | 6,816 | 8,651 | 10,544 | 11,272 | 72 |
| [Random 261580](../bench/results/field/threads-80/random-261580.json) | 12 | 26 | 287 | 385 | 1,000 | 688 | 56 |
| [Four times the rates](../bench/results/field/threads-80/fourfold.json) | 12 | 24 | 70 | 100 | 228 | 336 | 54 |
| [The floor](../bench/results/field/threads-80/floor-5.json) | 15 | 17 | 58 | 90 | 212 |  |  |
| [Tidewater](../bench/results/field/threads-80/tidewater-3.json) | 60 | 17 | 43 | 156 | 292 | 119 | 38 |
| [Every session audited](../bench/results/field/threads-80/audit-all.json) | 10 | 18 | 41 | 62 | 179 | 176 | 38 |
| [1,000 brokers](../bench/results/field/threads-80/thousand.json) | 15 | 35 | 90 | 119 | 269 | 188 | 48 |
| [A site is cut off, with copies in two](../bench/results/field/threads-80/site-lost.json) | 25 | 46 | 8,126 | 10,224 | 12,274 | 12,321 | 38 |
| [Random 413065](../bench/results/field/threads-80/random-413065.json) | 12 | 30 | 3,604 | 4,194 | 4,269 | 4,981 | 56 |
| [A machine falls silent and loses power](../bench/results/field/threads-80/power-lost.json) | 25 | 18 | 115 | 672 | 798 | 557 | 39 |
| [Random 467911, cut short again](../bench/results/field/threads-80/random-467911-again.json) | 12 | 590 | 12,321 | 12,558 | 12,558 | 19,923 | 79 |

Nothing was wrong in any run that ended. **Neither run of seed 467911 ended in its time,** of 45 and 80 s. The first left 1.5 million requests unanswered. The second was level after 30 s, and 21 of its 24 load machines were stopped during their audit.
No repeat, wrong order or unwanted event was reported in either, but they do not show that nothing was lost.

Three runs never began. One found its port still held by the first run of 467911. Before the two with faults a machine was lost, so they were made on the other set.
That machine's samples are missing from the last three runs before them. In several others a load process was stopped at the end of its time, after all results had been written.

| Target | Result | |
|---|---|---|
| Tidewater's p99 within 1.1 times the floor's | 1.34, 1.39 and 0.74 times the floor that ran just before it. The floor itself varied from 31 to 58 | **Missed** |
| Its change p99 under 55 | 119 to 139 | **Missed** |
| 30,000 connections within 1.5 times | 13 to 15 times. Without TLS, ec4b7d1 had a p99 of 40 on quieter machines | **Missed** |
| Each shape within twice the floor's 37 to 40 | 61 to 90. `gauges`, `rides` and `logs` are within it or at the line | **Missed** by up to 17% |
| Three random loads likewise | 287, 3,604, and over 6,800 | **Missed** |
| Four times the rates likewise | 70 | Met |
| A loss of power costs 1 s | 798 ms | Met |
| A lost site costs 10 s | 12.3 s | **Missed** |
| Two sites add 8 ms to p99 | 49 and 66, against 43 to 57. The median rose by 1 ms | Within the noise |
| 1,000 brokers at full load | They formed in 25 s, and carried it on about 50 cores | Answered |

## What limits it there

- **Relays, on random loads.** With seed 413065 each relay sent 220 MB a second, used one core, and paused its lane, while the edges had room. With 467911 relaying spread to 30 brokers, and that did not cure it.
- **Packets, with 30,000 connections.** An edge made 33,000 writes a second, and the load machines retransmitted. Probably their tunnels could not take so many. The write budget follows the broker's cores, and knows nothing of that.
- **Catching up, after a site is lost.** On one machine, with nine brokers and half the load, that costs a second. Here the backlog reached 10 s and then fell by about half a second each second. The cause was not traced.
