# What a round costs, and what it waits for

**Status: its layout is replaced** by [cost-of-a-delivery.md](cost-of-a-delivery.md), and [matching-early.md](matching-early.md) shortens its chain.

**Problem.** In a threefold burst an edge fell behind while half its workers were idle. A trace of each round of `rides` (6 brokers, 4 workers each) showed why.
A burst's round had 15,000 events and took 13.9 ms, where 10 would have kept up: 6.1 to match, 5.4 to encode, and 2.4 for waking and for the loop. Encoding an event cost
twice as much as in a small round, because the lists of matches left the cache and were freed and grown again each time. And four shards took 5.4 ms for 9.6 ms of work.

Figures are from a machine that was compiling at the same time, unless they say *quiet*. Each is one run. `experiments/round-trace.patch` has the trace.

## The layout

| Option | Verdict |
|---|---|
| Slices pass 32-byte matches, and shards sort a whole round's | What there was |
| Each slice also writes frames | Dropped on paper again: with 5,000 connections there is a piece for nearly every delivery, and a session's holding crosses slices |
| **A slice sorts each group of 128 events' matches while they are in L1, and encodes the lists of recipients. Shards only copy** | Built |

With it, a slice reads events where they arrived, and joins shape and values in its worker's own buffer. Shards are ranges of connections, which a sample of the round's
deliveries makes equal. A session that begins to hold its events is the one thing that a slice cannot know, so a shard takes that connection's lists apart again.

| | Before | After |
|---|--:|--:|
| `delivery_bench`, one thread, ns an event without the index: `tidewater`; `payments`; `gauges` | 182; 194; 228 | 184; 202; 210 |
| With a counting sort by channel for events of 40 matches or more | | 173; 199; 179 |
| The same with a connection for each session | 356 | 399 |
| p99 on 6 brokers, ms: `tidewater`; `rides` | 84; 111 | 49; 45 |

**The wrong guess was that this would halve the cost.** On one thread it gains nothing, and with many connections it loses a tenth. The gain is all in large rounds on several threads.
A delivery still takes about 50 ns. Of those, 18 are two cache misses, for the version and for its session. Prefetching them further ahead and only to L2 gained nothing (171; 195; 185,
and 457 with many connections). A table of 8 bytes for each version should save about half of the 18, which is under 2% of the machine, and was not built.

Runs of one binary differed twofold, by what the core's other thread was doing. The figures above come from running all the binaries at once on one processor, and counting samples.

## The chain

These were not timed one at a time.

- **Deliveries do not wait for the index.** A round is done when its shards are, and the loop's work between rounds runs beside the update (`tests/model/index_updates.pml`). Before, the update
  added 0.4 to 0.6 ms to a calm round of `logs` and `telemetry`, and 3 to 6 ms in a burst.
- **The update is part of the round's job**, and in a small round follows the one shard on its thread. That spares a job and two wake-ups. The index's adapting moved there from the loop.
- **A round may have 8 MB**, if recent rounds show that it will fit its limits. One of 1 MB held under 2 ms of a burst of large events, and the gap after it was as long.
- **Samples of a tenant's work are looked up together.** One at a time they took 3% of the workers' time on `telemetry`.

| *Quiet*, the largest rounds, ms | Events | Period | Matching (its processor time) | Encoding | Loop | Update, beside the last two | p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| `rides` | 15,100 | 11.5 | 6.7 (16.8) | 2.2 (3.3) | 2.4 | 2.8 | 61 |
| `payments` | 14,100 | 10.2 | 5.8 (11.9) | 1.9 (3.1) | 2.2 | 1.8 | 70 |
| `gauges` | 13,700 | 10.2 | 5.2 (12.7) | 2.0 (2.9) | 2.9 | 3.0 | 59 |
| Tidewater on 3 brokers, 10 workers each | 19,300 | 18.0 | 4.0 (21.8) | 8.0 (14.2) | 5.9 | 7.3 | 92 |

These include a new index and cheaper changes. Four workers get little more than two cores even while they match, because a burst fills the machine. Why eight shards take 8 ms in the last row is
not known. Seven workers in place of four made no clear difference on `payments`: p99 111 and 92, against 127 and 64.

## Not built

| Option | Why not |
|---|---|
| Two copies of the index, updated in turn | It doubles the cost of updates and the cache that matching needs, on a machine that is short of both |
| A small index for recent changes | Every event would pay the fixed cost of a second index |
| Matching the next round while this one is encoded | By the table it could shorten the period by up to a quarter, if there were idle cores. Matching would have to stop reading sessions. It is the next step for a broker with a machine of its own |
