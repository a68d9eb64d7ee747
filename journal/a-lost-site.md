# Taking over a lost site

**Decision.** When a whole site is lost, an edge that would have to take over 100,000 more events a second borrows no index. It loads the sessions' filters, and its relays filter their replay (`has_lost_its_site`). After the loss of
one broker it still borrows. This narrows [the grant](flooding-by-grant.md).

## The problem

On 80 machines, with `copies=two-sites` and the whole of Tidewater, [cutting one site's brokers off](../bench/results/field/relays-80/first-site-lost.json) delayed deliveries by **33 s**. It had been 12 before the grant and the blocks.

The relays could afford the flood, so they granted it. The edges could not. Each went from 45,000 events a second to 500,000, and its new sessions came in three or four waves, each with a replay of its own from the primaries.
An edge replayed 1 to 1.9 million events a second in all, so three replays together gained nothing on the feed. Its turns took 250 ms, which left little time to load the filters that would have ended the flood.

*Wrong guess:* that blocks had made the brief flood cheap. That counted the relay's bytes, and not the edge's replays. On four shared cores, never borrowing had been the slower choice.

## Measured

Each row is one run. The first is of other machines, whose hosts withheld more. The two rows of the rule as decided are of a later build, whose edges also began to flood 6 and 11 times in runs with no fault.

| Lost | Borrowing | Longest delivery, s | Seconds with a p99 over 1 s | Change p99, s | Edges that began to flood |
|---|---|--:|--:|--:|--:|
| [A site](../bench/results/field/relays-80/first-site-lost.json) | Always | 33.5 | All 22 that were left | 39.8 | 12 |
| [A site](../bench/results/field/relays-80/second-site-lost.json) | Never | **4.2** | 5 | 3.5 | None |
| [A site](../bench/results/field/relays-80/fifth-site-lost.json) | As decided | 5.3 | 5 | 4.2 | 12, all but one after the recovery |
| [One machine](../bench/results/field/relays-80/fifth-machine-lost.json) | As decided | 0.67 | 0 | 0.15 | 3 |
| [One machine](../bench/results/field/relays-80/second-machine-lost-before.json) | Always | **0.84** | 0 | 0.35 | None |
| [One machine](../bench/results/field/relays-80/second-machine-lost.json) | Never | 2.7 | 1 | 0.64 | 3, after [a pause](pauses-and-the-bypass.md) |

With one machine lost, the two edges that took over had caught up after 0.33 and 0.37 s if they borrowed. If not, one took 0.7 s, and the other, whose host was busy, 2.1. Their sessions come in one wave, and the primaries have only two replays to serve.
So the choice follows what was lost. A site counts as lost if the edge has found at least two of its brokers down, and more than it has links to.

The same test keeps those replays away from the primaries. Each would otherwise index the summaries of 54 groups, and match its stream once for each.

## What is left

The target is 3 s. These are the seconds from the cut in the run of 4.2 s, over the surviving site's brokers:

| | Half | Nine tenths | The last |
|---|--:|--:|--:|
| The site was found silent | 0.5 | 0.7 | 0.8 |
| A session group was taken over | 1.2 | 1.4 | 1.6 |
| Its filters were loaded and indexed at the relays, and its replay began | 3.0 | 3.6 | 3.9 |
| It had caught up | 3.6 | 4.4 | 4.7 |

The time of the cut is inferred from the first silence. The third step is the longest. An edge's thread was under half busy in it, while each relay indexed about 140,000 entries a second on one worker, and its fences were 0.4 to 0.9 s late.
A backup could give its relays the entries of a warm group in advance, at the price of twice the entries and updates at all times.
