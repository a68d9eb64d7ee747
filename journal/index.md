# The index

One index answers "which subscriptions?" at an edge and "which children?" upstream, for any attributes, with changes a
third as frequent as events and no pause of a millisecond.

## The design

- A term is *anchored* at its most selective set, judged by how many different keys have been seen on each dimension.
  Its other constraints become a row of bounds. Terms with no set are anchored at an attribute that they need.
- The rows of one key and layout are an R-tree with 16 lanes to a node, in columns, compared with SIMD. A sorted array
  would do for Tidewater, but not for three ranges, and a k-d tree needs rebuilding when bounds drift or arrive in order.
- Bounds are doubles. Floats would halve the columns, but prices sit on bounds all the time, and timestamps do not fit.
- Nothing is ever rebuilt: hash tables split 16 KB at a time, and records and nodes come from a pool.
- The hash slot holds the tree's least bounds, so an event that no row could accept costs one cache miss.

## What was tried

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

## Results

`bench/index`; raw figures in `bench/results/index.jsonl`, and in `index-glibc.jsonl` from before jemalloc. Medians of
three, on a 32-core Xeon VM **with a load average near 50**. The benchmark had priority for the processor but shared the
memory, so the large cases suffer most. Filters and events come from the benchmark's own generator of the Tidewater
shape, and each time includes reading the clock.

| 2M filters, 0.3 changes for each event | Target | Before | Now | |
|---|---|---|---|---|
| Against hash-then-scan | 15x | 24.7x | 26.2x: 1.2 µs | met |
| A change, by `replace` | 2 µs | 4.0 µs | 2.4 µs, and 2.0 in the growth case | **missed** |
| A change, as `add_beside` and later `remove` | 2 µs | 6.5 µs | 3.1 µs | **missed** |
| Slowest operation that recurs in every run | 1 ms | 0.27 ms | 0.22 ms | met |
| Slowest operation in any run | 1 ms | 4 ms | 8 ms, and 11 in the growth cases | **missed** |
| Bytes a filter in the index, and for the `Filter` if kept | | 212, 154 | 211, 142 | |

Most runs now have some operation of 5 ms or more, a different one each time. The likely cause is the first touch of a
huge page, which alone took 0.4 to 1.3 ms of CPU. But runs without huge pages had pauses of 1 to 24 ms on this machine
too, so that is not proven.

| Growth from 20,000 to 2M, 20 matches (target 4x) | One event at a time | Before | In batches of 16 | Before |
|---|---|---|---|---|
| Tidewater | 2.7x | 3.0x | 1.3x | 2.6x |
| One key, narrow bands | **4.2x** | 4.1x | 2.6x | 3.1x |
| Three ranges | 3.1x | 10.9x | **4.2x** | 11.9x |
| A weak set and a selective one | **4.5x** | 5.2x | 2.0x | 1.6x |
| OR, NOT and LIKE | 1.3x | 3.6x | 1.6x | 1.6x |

Three ranges are at the target, not safely inside it: with several copies of the benchmark running at once, an event
took from 3.5 to 7 µs at 2M, against 1.0 at 20,000.

The misses are mostly memory. The weak set reads three nodes at either size, but 20,000 filters fit the core's cache and
2M do not. Three ranges read 29 nodes at 2M, and a rough sum for evenly tiled nodes as full gives 27, so better splits
have little to offer. Each is 15 cache lines. What is left, and not built, is to keep the high and low halves of each
bound apart and read the low ones only on a tie, which would make it 9. A change waits in turn for its record, its
leaves and often their parents, and costs 0.7 to 1.1 µs when they are cached.

A set costs 0.2 to 0.4 µs a member to add, so one of 10,000 members takes about 2 ms, which is over the limit.
