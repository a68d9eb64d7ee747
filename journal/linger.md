# One rule for batching

**Status: replaced** by [one-tick.md](one-tick.md).

## The problem

Fourteen rules decided when bytes moved. Four timers were stretched by a factor that no metric showed, and the simulator ran none of the runtime's rules. A nearly
idle cluster had a p50 of 5.8 ms, where the hardware allows about 1.

## The rule

`Linger` (`src/base/linger.h`): what has been idle happens at once. What is busy waits `linger` × √n after a batch whose fixed cost was n small writes, unless the
next batch is full. A wait of d adds d/2 of latency and costs n/d a second, and the sum is least where d is proportional to √n.

| Batch | Its cost n | Wait on 9 brokers |
|---|---|--:|
| A turn of the loop | 1 | 0.25 ms |
| Writes to peers | Half their number | 0.25 to 0.5 ms |
| An I/O thread's look for input | 16 | 1 ms |
| An edge's round, whose output leaves at once | c × log₂ c / 2, for c connections | 2.9 ms; 45 ms with 5,000 |

Flushes and fences use it too. A broker with less than three cores lingers longer in proportion, up to eightfold. Three seeds in four run the simulator's turns and
writes under the rule. Scripted stories do not: with it, two of them no longer reached the state that they set out to test.

## Measurements

32 quiet virtual cores, with TLS. One run of 6 s for each figure, unless a range is given. Times are in ms. The removals landed together with other work, and
only these steps were measured apart.

| Nearly idle | p50 | Change p99 |
|---|--:|--:|
| 47954efc, without the lease | 5.0-5.5 | 24-26 |
| Without the turn pace, leisurely and early turns, stretching, the clients' pace, and the relays' and flushes' timers | 2.3-2.7 | 17 |
| Without the edge's tick and the client library's pace | 1.6 | 7.7 |
| With rounds as the only wait towards clients, and peers' writes at a quarter of their cost | 1.2 | 6.9 |
| The same with `linger` 0; 400 µs | 1.4; 1.4 | 6.1; 11.5 |

| Tidewater on 9 brokers: `linger` | Rounds and writes wait separately: p50, p99, cores | Only rounds wait |
|---|---|---|
| 250 µs | 12.5, 72, 16.0 | 10.0-10.5, 72-119, 15.7 |
| 400 µs | | 11.3-12.0, 59-74, 14.3 |
| 500 or 600 µs | 14.1, 57, 14.1 | 14.3, 66, 13.1 |
| 1 ms | 20.0, 68, 11.4 | |
| 2 ms | 33.8, 55, 8.7 | |

The right column also keeps peers on the loop. Its I/O threads took 4.7 cores against 7.9, but its loops 6.1 against 4.2, and its workers 4.9 against 3.8. The last is not
explained: other changes landed between the two. On a shared machine, the same step went from 13.1 cores to 11.5.

| 80 brokers on 32 cores: `linger` | 500 µs | 1 ms | 2 ms |
|---|--:|--:|--:|
| p50 | 38 | 24 | 22 |
| p99 | 459 | 262 | 115 |

The default is 250 µs, because changes on an idle cluster suffer from more, and under load the p99 hardly depends on it.

## Wrong guesses

- **That waiting less would lower the p50 under load.** The waits add up to about 13 × `linger`, which is 3 ms of the 10. The rest is two flushes on a shared disk, each of
  1.2 ms and back to back, and queueing for processors.
- **That the p99 could be tuned.** It is the backlog of a threefold burst on a machine that brokers and generator fill: without bursts it is 24, and without changes 36.
- **That the cost of a batch should be measured.** A thread that lost its processor for 5 ms would then wait longer still, as stretching did. Counting writes needs no clock,
  and gives the simulator the same waits. This was reasoned, not built.
- **That each link needs its own deadline.** Each of 30,000 connections is nearly idle, so all would be written at once, at two million writes a second. A port has one deadline.

## What fences and sessions' flushes cost

One run of 8 s for each row, on 32 quiet virtual cores. The costs are in writes.

| An edge's fence | A relay's | A flush without events | Change p99, nearly idle |
|--:|--:|--:|--:|
| 400 | 36 | 200 | 13.6 |
| 100 | 16 | 200 | 8.7 |
| 36 | 9 | 200 | 8.7 |
| **100** | **16** | **64** | 6.3 |

The p50 of events was 1.2 to 1.4 in all. The higher costs were meant to spare 80 brokers on one machine. Those
[collapse in some runs](summary-precision.md) with either, and the runs are too few to say with which more often.

## Following the wait for a processor

The third wrong guess above was itself wrong. A machine full of brokers should batch more exactly when it runs short of processors, and no fixed factor knows when that is.
So the loop reads its own time in the run queue every 20 ms. If it ran for r and queued for q, each batch counts as 1 + q/r times as dear, up to 6, and waits by the root of that.

| One quiet run of 6 s each | p50, p99, worst second | Cores; cores' worth of queueing |
|---|---|---|
| 80 brokers, before | 26, 88, 115 | 19.4; 12.4 |
| After | 27, 54, 72 | 17.6; 6.6 |
| Nine brokers, before | 9.0, 29, 42 | 13.6 |
| After | 9.7, 31, 42 | 13.9 |

The loops of nine brokers hardly queue, so the rule leaves them alone. The factor is `weir_loop_slowdown_ratio`. The simulator leaves it at 1, and varies `linger` instead.
