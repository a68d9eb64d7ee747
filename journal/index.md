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
touching one took up to 15 ms. Dropped.

**Batches.** Sixteen events go through each stage together. With 25,000 filters and cold caches, as at an edge, that took
an event from 1,229 to 695 ns. It does nothing where one event already reads dozens of nodes.

**Modifying beside the old rows** skips the descent, and took a change from about 4.9 to about 3.1 µs. Some of that came
from overlapping the descents of a filter's keys, added at the same time. A row that has narrowed much goes the long
way, or a tree of broad filters that all narrowed would be left in no useful order.

**A trap.** GCC 12 drops calls to a function whose only effect is `__builtin_prefetch`. Moving a loop into a function
took the OR/NOT/LIKE case from 10 to 35 µs. Hence `base/prefetch.h`.

## Results

`bench/index`; raw figures in `bench/results/index.jsonl`. Medians of three, on a 32-core Xeon VM **with a load average
near 40**, so memory was slow and the large cases suffer most. The last three cases were run side by side. Filters and
events come from the benchmark's own generator of the Tidewater shape, and each time includes reading the clock.

| 2M filters, 0.3 changes for each event | Target | Measured | |
|---|---|---|---|
| Against hash-then-scan | 15x | 24.7x: 2.1 µs, and 1.2 to 1.5 µs in earlier runs under less load | met |
| A change, by `replace` | 2 µs | 4.0 µs, and 3.0 µs under less load | **missed** |
| A change, as `add_beside` and later `remove` | 2 µs | 6.5 µs | **missed** |
| Slowest operation | 1 ms | 0.27 ms that recurs in every run; up to 4 ms that does not | met, but for noise |
| Bytes a filter | | 212 in the index, and 154 for the `Filter` if it is kept | |

| Growth from 20,000 to 2M, 20 matches (target 4x) | One event at a time | In batches of 16 |
|---|---|---|
| Tidewater | 3.0x | 2.6x |
| One key, narrow bands | **4.1x** | 3.1x |
| Three ranges | **10.9x** | **11.9x** |
| A weak set and a selective one | **5.2x** | 1.6x |
| OR, NOT and LIKE | 3.6x | 1.6x |

The misses are mostly memory. The weak set reads three nodes at either size, but 20,000 filters fit the core's cache and
2M do not. Three ranges read about 2.4 times as many nodes at 2M, each of 15 cache lines; under less load it grew about
6x. A change waits in turn for its record, its leaves and often their parents, and costs about 1 µs when they are cached.
The next thing to try is keeping the high and low halves of each bound apart, and reading the low ones only on a tie.

A set costs 0.2 to 0.4 µs a member to add, so one of 10,000 members takes about 2 ms, which is over the limit.
