# The index

**Status: stands.** Filters are found by a hash table on their most selective set of values, and then by an R-tree over their
ranges. [general-index.md](general-index.md) says how keys and columns are now chosen.

One index answers "which subscriptions?" at an edge and "which children?" upstream, for any attributes, with changes a
third as frequent as events and no pause of a millisecond.

## The design

- A term is *anchored* at its most selective set, judged by how many different keys have been seen on each dimension.
  Its other constraints become a row of bounds. Terms with no set are anchored at an attribute that they need.
- The rows of one key and layout are an R-tree with 16 lanes to a node, in columns, compared with SIMD. A sorted array
  would do for Tidewater, but not for three ranges, and a k-d tree needs rebuilding when bounds drift or arrive in order.
- A search compares floats, one cache line to a column, and follows 32-bit links: four lines a node on Tidewater. What
  restores a bound's double lies apart, and is read only on a tie, so answers are still exact. Narrow bands far from
  zero, such as spans of time, are measured from an origin near them, or floats could not tell them apart.
- Nothing is ever rebuilt: hash tables split 16 KB at a time, and records and nodes come from a pool.
- The hash slot holds the tree's least bounds, so an event that no row could accept costs one cache miss.
- Up to 128 events go through each stage together, an attribute at a time, and so do the cache misses of a few changes.

More was added for [loads of other shapes](shapes.md).

## What was tried, with bounds as doubles

**Choosing a child.** The cost of putting a row in a child is the chance of entering it, plus *w* times what stretching
added to that chance. The guess was that a small *w* would keep narrow rows out of wide boxes. In fact siblings crept
over each other until the tree was useless. Nodes read for each event, with 500,000 filters and 20 matches:

| *w* at height *h* | Tidewater | One key | Three ranges |
|---|---|---|---|
| 2 | 20.6 | 4,938 | 3,782 |
| 8 | 14.0 | 1,229 | 979 |
| 8^h | 12.2 | 47.1 | 39.1 |
| 16^(h+1) | 10.2 | 24.7 | 30.8 |
| 256 × 8^h or more, and `kNearness` 2 where the others had 32 | 11.0 to 11.7 | 11.2 | 28.9 |

Since anything large enough did as well, `kRowsBefore` is now a plain 10,000.

**One-sided bounds** have no width, so their odds are a guess (`odds.h`), steeper as `kNearness` grows. With *w* = 8^h,
nodes read on Tidewater and on one key were 13.6 and 11.3 at 0.3; 12.1 and 14.9 at 1; 10.9 and 28.4 at 4; 12.2 and 47.1
at 32. The first value, 32, had been worked out to fit Tidewater, and was not the best even there. It is now 2.

**Huge pages** (`experiments/index-huge-pages.patch`) gained nothing on a VM, 1,267 against 1,269 ns an event, and first
touching one took up to 15 ms. Dropped, and wrongly: when the whole program moved to jemalloc with huge pages, the
benchmark followed. Run side by side with 2M filters, an event went from 2.3 to 1.4 µs on Tidewater and from 9.1 to 3.8
on three ranges, and a change from 4.2 to 2.6 µs.

**Batches.** Sixteen events go through each stage together. With 25,000 filters and cold caches, as at an edge, that took
an event from 1,229 to 695 ns. It does nothing where one event already reads dozens of nodes.

**Modifying beside the old rows** skips the descent, and took a change from about 4.9 to about 3.1 µs. Some of that came
from overlapping the descents of a filter's keys, added at the same time. A row that has narrowed much goes the long
way, or a tree of broad filters that all narrowed would be left in no useful order.

**A trap.** GCC 12 drops calls to a function whose only effect is `__builtin_prefetch`. Moving a loop into a function
took the OR/NOT/LIKE case from 10 to 35 µs. Hence `base/prefetch.h`.

**Shortening a change.** Runs differ by 30%, which hid every effect, so `experiments/index-change-variants.patch` draws a
variant for each operation within one run. Nanoseconds a change with 2M filters, the second of two runs:

| | Tidewater, `replace` | Tidewater, `add_beside` and `remove` | Three ranges |
|---|---|---|---|
| As it was | 2,554 | 2,998 | 2,990 |
| Prefetch nodes to L2 only | 2,654 | 3,159 | 3,114 |
| Prefetch the leaf's parent at once | 2,572 | 3,030 | 2,956 |
| **Decode the filter before waiting for the record** | 2,436 | 2,923 | 2,896 |
| Plan its rows before that too | 2,429 | 2,899 | 2,920 |
| Stay in the old leaf if that raises its odds by under a quarter | 2,446 | 3,014 | 3,083 |
| The same, if they no more than double | 2,356 | 3,018 | 3,083 |

Only the one in bold was kept. Stretching the leaf does nothing for the path that edges use, and loosens the tree.
The guess that searching is short of L1 fill buffers was wrong as well: prefetching to L2 made an event on three ranges
13% slower, and prefetching every other line, for the hardware to pair, 40% slower.

The figures of that time are in `bench/results/index-doubles-busy.jsonl`, and in `index-glibc.jsonl` from before jemalloc.

## From doubles to floats

With 80 brokers on one machine, matching took 1.95 cores. A broker's turn is 100 to 300 events, and by the next turn its
index has left every cache. The benchmark had hidden that, as one small index stays in L3. It now runs the system's own
load against 40 indexes in turn, and only the events that an edge would pull (`--copies`, `--turn`, `--pulled`).

An edge with 25,000 filters reads a slot, 1.5 inner nodes and 1.3 leaves for each event, so better trees had little to
offer. But a node of doubles was nine or ten lines. Prefetching places at random in 1 GB cost, in nanoseconds:

| Lines at each place | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Into L1 | 15 | 20 | 33 | 53 |
| Into L2 only | 16 | 17 | 24 | 37 |

So four lines into L2 cost under half of what a node did, and from there on it is the places that count. That is why
16-bit bounds were not built: they need a scale in every node, to save about 5 ns of 24. Floats had been rejected at
first because prices sit on bounds all the time. They do, in 0.36 rows an event, and it costs about 5% of matching.

Prefetching into L2 had lost before, when a node was asked for as soon as it was found. It wins now that nodes are asked
for a fixed 32 visits ahead.

**Events of many shapes.** The telemetry load has hundreds, and finding a shape's plan was three misses in a row. A small
table of names replaced the table of shapes. Running a filter's program spent most of its time on structs that were
stored in pieces and loaded whole; that, and prefetching checks as they roll by, took OR/NOT/LIKE at 2M from 6.9 to 3.8 µs.

**Changes** gained nothing from floats, which was a surprise: they wait for one miss after another, however small the
node. `Index::prefetch` walks the chains of a batch together. A profile also showed that among equally good
children the first took every row, so that trees of identical rows split and dissolved without end. They now take
turns, which took a change on the weak set from 1.0 to 0.55 µs.

**Pauses.** By the thread's own CPU clock, the slowest change took 4.5 to 6.2 ms with huge pages and under 0.3 without, so
the first touch of a huge page was the cause. Another thread now [touches memory first](memory.md). If that thread
is starved the pause returns, as it did in one run of three at a load average of 100.

**No gain**, in nanoseconds an event at the edge of 25,000:

| | Without | With |
|---|---|---|
| Start loading the root as soon as the gate opens | 140 | 141 |
| Load a leaf's links only for a hit (`experiments/index-lazy-links.patch`) | 124 | 148 |
| Prefetch a change's nodes into L2 only (for each change) | 1,623 | 1,652 |

## Results

`bench/index`; raw figures in `bench/results/index.jsonl`. `index-doubles.jsonl` has the index of commit b3c6ef5 on the same
cases and seed, a few minutes later. A 32-core Xeon VM **with a load average near 20**, and the benchmark at idle priority.
Figures are medians of three runs. Those in brackets count each operation at its quickest in the three, which leaves out
most of what other processes did. Each includes reading the clock. No AMD processor was at hand: AVX2 is this Xeon's.

| As an edge, cold, in ns | An event, doubles | Now | Now, AVX2 | A change, doubles | Now |
|---|---|---|---|---|---|
| Tidewater, 25,000 filters | 245 (222) | 155 (141) | 177 (154) | 2,210 (1,938) | 1,558 (1,392) |
| Tidewater, 222,000 | 377 (342) | 230 (212) | 279 (248) | 2,781 (2,274) | 1,836 (1,642) |
| Telemetry, 25,000 | 1,514 (1,334) | 718 (630) | 774 (634) | 2,179 (1,809) | 1,537 (1,312) |
| Telemetry, 222,000 | 2,242 (2,076) | 1,212 (995) | 1,087 (996) | 2,620 (2,159) | 2,008 (1,615) |

In the whole system at 80 brokers, matching went from 1.95 cores to 1.23 and 1.28 in two runs, where the aim was half.
By the second, other work had also cut the events that edges pull by a fifth. Half of
what remains is the search, which waits for memory.

| 2M filters, 0.3 changes for each event | Target | Doubles | Now | |
|---|---|---|---|---|
| Against hash-then-scan, one event at a time | 15x | 28.5x: 0.88 µs | 24.5x: 0.90 µs | met |
| An event, in groups of 16 and now 32 | | 0.53 µs | 0.34 µs | |
| A change, by `replace` | 2 µs | 1.8 µs | 1.5 µs | met |
| As `add_beside` and later `remove`, nine at a time as edges do | 2 µs | 2.7 µs | 1.7 µs | met |
| The same, one at a time | 2 µs | 3.3 (2.3) µs | 3.2 (2.4) µs | **missed** |
| Slowest operation, loading included, by the thread's CPU clock | 1 ms | | 0.37 ms | met |
| Slowest by the wall clock, in any case | 1 ms | 25 ms | 9 ms | not shown on so busy a machine |
| Bytes a filter | | 223 | 192 | |

| From 20,000 to 2M, 20 matches (target 4x), in ns | Doubles, in groups | Now, in groups | Growth | Now, one at a time | Growth |
|---|---|---|---|---|---|
| Tidewater | 388, 586 | 164, 327 | 2.0x | 444, 1,153 | 2.6x |
| One key, narrow bands | 331, 698 | 151, 320 | 2.1x | 354, 1,096 | 3.1x |
| Three ranges | 1,151, 5,946 | 315, 1,398 | **4.4x** (4.2x) | 795, 2,657 | 3.3x (3.9x) |
| A weak set and a selective one | 283, 341 | 147, 187 | 1.3x | 388, 1,140 | 2.9x |
| OR, NOT and LIKE | 4,484, 7,168 | 3,488, 4,103 | 1.2x | 7,164, 6,333 | (1.5x) |

Three ranges in groups still miss, though both sizes are over twice as fast: 29 nodes an event come from memory at 2M,
and from the core's own cache at 20,000. **The weak set, one at a time, is inside the target only because its small case got
slower**, from 173 ns to between 234 and 331: a lone event now pays for stages made for groups. Against the old small
case it would be 4.6x or more. Brokers match alone only to explain an event.

A set costs 0.2 to 0.4 µs a member to add, so one of 10,000 members takes about 2 ms, which is over the limit.
