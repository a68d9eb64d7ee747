# Two random loads that fell behind

**Status: record.** Neither is cured. The search found [a collapse of the relays](summaries-that-wait.md), which is.

## The question

Seeds 482138 and 274603 of `--shape random` were 14 and 15 s behind at full size in [the final figures](final-figures.md), and nobody had looked at why. They need more than eight cores, so
one machine of 32 was borrowed: which thread is full, with what, and does the design or a fault make it so?

## Where the time goes

Both loads have 2 million filters, 500,000 events and 150,000 changes a second, with TLS, for 10 s. The product is that of `1b72bd73`. Each cell has three runs of `bench/load/hops` on a quiet machine of 32 cores,
in which six and fifteen brokers took turns. No delivery was wrong.

| | 482138 on 6 brokers | 482138 on 15 | 274603 on 6 |
|---|--:|--:|--:|
| Delivery, median, s | 4.0, 4.1, 2.5 | 3.8, 3.9, 4.1 | 5.5, 6.7, 5.1 |
| Delivery, slowest 1%, s | 7.1, 7.3, 6.9 | 5.4, 5.5, 6.3 | 19.4, 14.2, 18.4 |
| Change, slowest 1%, s | 3.3, 2.6, 3.5 | 1.6, 1.4, 1.4 | 2.7, 2.2, 13.6 |
| Brokers' cores, until level | 17.3, 17.4, 16.9 | 24.3, 24.4, 23.5 | 17.5, 18.4, 17.3 |
| The busiest shard ran | 93%, 94%, 93% | 68%, 70%, 69% | 95%, 95%, 95% |
| The busiest worker ran | 25%, 25%, 28% | 41%, 43%, 41% | 20%, 21%, 22% |
| Threads that were ready and had no core, in cores | 3.2, 2.8, 3.1 | 16.5, 16.4, 15.8 | 3.8, 3.8, 3.9 |

Seed 274603 on fifteen brokers did not end within 120 s in any of its three runs, which was [that collapse](summaries-that-wait.md#measurements).

The index alone was timed with one edge's 333,000 filters, after it had adapted, by `index_bench --warm-up --batch 512 --cpu-clock`. That was one run each, on a busy machine.

| Seed | An event, µs | Compiling, µs | A change of the index, µs | Cores for six edges that each get every event |
|---|--:|--:|--:|--:|
| 482138 | 4.6 | 3.7 | 6.5 | 15.4 |
| 274603 | 3.1 | 9.3 | 9.3 | 12.1 |

The last column is the limit with this index, before any socket, log or backup. The first load has 150,000 programs in the bit table, since one alternative of each such filter has only weak tests. The second has filters
of about 900 bytes, which take about seven rows each.

## What stands in the way

**On six brokers the shard's thread is full, and a third of the machine is idle.** Compiling and indexing alone take a quarter and nearly a half of that thread, and no event is matched meanwhile.
So the workers run for a quarter of the time. That is what [changes-beside-rounds.md](changes-beside-rounds.md#an-edge-that-is-behind) found on another load.

**More shards would not cure it on this machine.** Fifteen brokers stand in for that. They halve the wait of changes, but every edge reads and matches most of the feed, so the cores run out and events are hardly earlier.
These loads need a cheaper index, or more machines.

## Wrong guesses

- **That the bit table ran on half-empty groups,** since the profile named its loop for four words. That name was the first of two template arguments, cut short. By the sizer's arithmetic the groups are nearly full.
- **That a fault of the overload control kept the workers idle.** The shard simply has no round to give them.
