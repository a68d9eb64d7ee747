# Keeping upkeep out of bursts

**Status: replaced** by [upkeep-in-spare-time.md](upkeep-in-spare-time.md).

**Decision.** While events arrive half as fast again as usual, an edge leaves replaced filters in its index, and a warm backup indexes nothing. Both catch up evenly over the next half second.

## The problem

The worst second of every load is set by its bursts, in which events and changes come three times as fast for 100 ms. [A change costs about 15 µs](cost-of-a-change.md), and nobody waits
for a third of that: parsing and indexing at the warm backup (3.5 µs), and taking the old filter out of the edge's index and summary (1.7). At 450,000 changes a second that is 2.3 cores.

The warm backup already deferred its work, but in a queue of fixed length. Once that is full, a burst passes straight through it.

## The options

| Signal | Verdict |
|---|---|
| The workers' priority | It orders one broker's jobs. Here the whole machine is short of cores, and removals are part of a round |
| How busy the threads are | Under a steady heavy load the queues would sit at their limits, with nothing left for the burst. Reasoned, not built |
| **The rate of arriving bytes over 10 ms, against that over 2 s** | It needs no clock of processor time, so the simulator runs it. A rise that lasts 400 ms becomes the usual rate |

What is postponed is bounded: a sixteenth of the edge's index, and half as much again as the backup defers anyway. Filters that cost over 16 KiB, and those of sessions that have stopped, are
removed at once, and so is everything while a tenant is being shed.

Two things are not postponed. Every review reads the session tables, so the loop would have to apply what had piled up. And routine checkpoints bound the replay after a failure, which may come just after a burst.

## What it gains

One build with a switch, on 32 quiet virtual cores with TLS. Each figure is one run of 9 s, with the same seed, in ms.

| Load | Worst second without | With | Change p99 without | With |
|---|--:|--:|--:|--:|
| Tidewater on nine brokers | 65 | 63 | 92 | 92 |
| Tidewater on three | 62 | 46 | 131 | 168 |
| `rides` on six | 74 | 62 | 98 | 92 |

The gain on nine is within the noise, although by arithmetic it should have been the largest. It is larger where an edge has more changes, probably because removals lengthen its rounds.
The changes on three brokers were waiting for [slices of index updates](pace-of-changes.md#limits-that-throttled-changes).
