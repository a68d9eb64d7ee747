# Grids, flat buckets and compiled checks

**Status: partly replaced by [index-by-forms.md](index-by-forms.md).** It replaces most of [general-index.md](general-index.md), whose R-trees remain for thresholds.
[src/matching/index/README.md](../src/matching/index/README.md) describes it.

## The problem

On 33 random loads of 333,000 filters, the median event took nine times Tidewater's time, and a third of the loads took over 15 times. A change took 3 µs
at the median, and 15 at worst. Counting visits and checks, and reading the plans of the worst loads, gave four causes:

1. A term with several bands and no set went in an R-tree of up to twelve columns. An event read 100 to 500 of its nodes, each of 13 cache lines.
2. A row in such a tree cost about a microsecond to add and remove, so the planner could not afford to copy a term under several keys.
3. A check interpreted the filter's remainder, and found the attributes of an expression by name. Lists of long strings were searched as `Literal`s.
4. Identifiers beyond 2^53 shared keys, and the bounds of loosened arithmetic were far wider than narrow bands.

## The floor

On the benchmark machine a cache line from memory costs about 8 ns, even when it is prefetched far ahead. Six edges of 333,000 filters fit in no cache, so an event's time is mostly
its lines: one for a bucket, one for four rows, two or three for a check. With 3.3 true matches and four tables that is about 25 lines, or 200 ns, before any computing.

## What was built

- **A cell of a grid is a key**, like the value of a set, and up to eight are joined. A band is copied into each cell that it touches.
- **A bucket is a flat array** of 16-byte rows. Adding one is a store, and removing one leaves a hole. So a term can afford a dozen copies.
- **A row names its own four columns**, and a byte shuffle fetches the event's values. Forms share a table without sharing attributes, so layouts are gone.
  The earlier entry rejected this for needing gathers beyond 16 attributes. Each table has its own 32 columns instead.
- **Bytes are enough**, though that entry rejected them too: on an attribute that the table is cut by, the byte is the event's place within its cell.
- **A check is compiled**, with instructions for arithmetic, lists of strings and patterns. A filter has one, whatever its terms, and it leaves out what keys, tests or the remainder decide.
- **The planner** adds the cut that saves most, adjusts the others, and at the end drops tables that save less than their lookups cost.

## A wrong guess: that no tree was needed

The first version had no R-tree (commit `bd1cd6a0`). Thresholds went in tables by how tight they were, and an event skipped the tables that it could not pass. Visits and checks for each event:

| Load | R-trees alone | Flat buckets alone | Both |
|---|--:|--:|--:|
| Tidewater | 1.6, 0 | 22.9, 5.1 | 2.0, 0.6 |
| `gauges` | 10.6, 0 | 1,758, 391 | 7.0, 1.4 |
| Seed 329, mostly thresholds | 12.7, 39 | 370, 182 | 63, 4.8 |
| Seed 4, many bands | 502, 26 | 80, 10 | 79, 6.3 |

A visit was up to 13 lines in the first column, and is 2 to 5 in the others. `low <= x AND high >= x` passes almost nothing, though each half passes half of all events, and only boxes see that.
Also nothing in the filters says how selective a threshold is, so a plan made before any event was 50 times too slow on seed 329. Trees need no statistics. They stayed, cut down to four bounds, with no masks and no exact bounds.

Highway went with the wide trees. The one shuffle kernel is written for AVX2, and the trees' loops with the compiler's vectors.

## What each later change gained by itself

Counts are for each event at 333,000 filters, and do not depend on the machine. Times on the development machine moved twofold from one minute to the next, so most choices were made by counts.

| What was wrong | The change | Gain |
|---|---|---|
| Loosened bounds allowed for variables 2^36 times the constant, and so were a thousandth of it too wide | 2^30, in finer steps, so the least headroom is as before | Seed 15: 27 checks to 4.3 |
| Up to 256 neighbouring 64-bit identifiers had one key | A list in the remainder becomes a set of exact integers | Seed 330: 35 checks to 3.2. Seed 305: 32 to 3.9 |
| Every event hashed 17 prefixes and suffixes on `logs` | *Screens*: what all of a table's rows require is tested first, and keys are made only for events that pass | Hashing 165 ns to 42 |
| Rows were read only to be rejected | A four-byte digest of each, side by side | Lines: `adverts` 60 to 21, `listings` 74 to 43. A tenth less time over 16 hard loads at once, but five of them were slower. Mixed tables pass a fifth of their digests |
| The first grid took all the copies that a term could afford | Grids are limited to 1.6, then 2.4 cells a band, and bands go in boxes last | Seed 1: 342 visits to 181 with the first form of this |
| That first form made copies 16 times dearer instead, so a list of symbols looked too dear a key | The limit on cells | Tidewater's plan was three times too slow. Seed 505: 127 lines to 50 |
| A table's price was its mean, so broad thresholds flocked to the table of the extreme ones | The price rises with the term's own shares, and exceptions get their own tables | Seed 315: 284 visits to 28 |
| Tidewater's plan varied with the sample, and each change moved every filter | A common form is offered the table that decides it. A worse plan never replaces a better | The best plan on 12 of 12 samples, where it was on 6 |
| A table without cuts took the first 96 stragglers, to spare tables | Removed. Its signature cost more than their tables | Tidewater at 25,000 filters: 190 ns to 41 |
| Made-up events all passed `status >= 500`, so its rows had no test, and the planner did not know | Spare places in a row are always used | `logs`: 17 checks to 0.8 |
| After a new plan every change also moved two filters, which took some relays of 80 brokers from 30% busy to 50-75% | Unless the index is growing, a change pays at most an eighth of that | Not measured again on a cluster |
| `0.3 * bid + 0.7 * ask > 5` had no term | It is bounded by the greatest and least of its attributes | 5,000 checks to under 12 visits and checks |
| Nor had `1.0375 * a * a - 17 * b > 5`, even if every filter had that expression | The planner counts expressions, and a popular one becomes an attribute | 5,000 checks to under 8 |

**No gain: prefetching in bursts** (`experiments/index-prefetch-bursts.patch`). Four fifths of the time in the loop over checks is on its first prefetch, which looked like walks of the page tables that do
not overlap. Issuing 32 at a time changed no load by more than 2%, and made a change on `adverts` a quarter slower. The processor is simply waiting for memory.

**A wrong answer, caught by the tests before it was merged.** Tables were given generations, so that a new plan would learn its digests afresh. There could then be two tables without cuts, and only one was searched.

## Results

One core, AVX2, 222,000 filters, a change for every ten events, after the index had adapted. "Before" is `5a48eec9`. Times are in nanoseconds.

**Fifty seeds that nobody had looked at** (9001 to 9050), on the benchmark machine, ten at a time and once each, at `71190430`. A single run moved by up to a half. Two did not finish in 16 s before, and count as the worst.

| | Before | Now | Target | |
|---|--:|--:|---|---|
| An event, median | 1,088 | 887 | 5 times Tidewater's | Missed: 6 times its 145 in this sitting, and 12 times the 74 that it took before |
| The worst that finished | 45,271 | 6,361 | 15 times | Missed |
| Loads over 2 µs | 11 | 3 | | |
| A change, median | 2,738 | 2,242 | 2,000 | Missed |
| The slowest operation | 9.7 ms | 1.7 ms | 1 ms | Missed on three loads |
| From 20,000 to 2M filters | | 6 to 17 times | 4 times | Missed on seven seeds, and three did not load in 45 s. The small index fits in the cache |

**The named shapes.** The first pair is one short run on the benchmark machine, at that commit. The second is of the final code on the busy development machine, old and new sharing one core, and each operation at its least of three runs.

| | An event, before and now | Again | A change, before and now | Again | Bytes a filter |
|---|--:|--:|--:|--:|--:|
| Tidewater | 74, 145 | 74, 87 | 1,782, 3,260 | 1,663, 1,757 | 310, 349 |
| `adverts` | 755, 473 | 435, 467 | 6,627, 3,042 | 4,382, 2,495 | 1,086, 899 |
| `listings` | 622, 459 | 376, 357 | 1,868, 1,181 | 1,276, 812 | 304, 242 |
| `telemetry` | 454, 394 | 323, 258 | 1,625, 1,307 | 1,178, 853 | 547, 327 |
| `rides` | 447, 380 | 182, 261 | 2,328, 1,526 | 1,146, 1,062 | 207, 245 |
| `logs` | 638, 940 | 404, 519 | 1,932, 1,186 | 1,113, 1,220 | 375, 283 |
| `gauges` | 241, 492 | 163, 237 | 1,206, 1,757 | 940, 1,034 | 135, 194 |
| `payments` | 144, 351 | 128, 128 | 1,169, 1,772 | 731, 702 | 473, 408 |

So the cliffs are mostly gone, and the dearest changes cost half as much. **The simple loads paid for it.** Tidewater's event was between level and twice as dear over several sittings, and its change between level and 83% dearer.
`gauges` and `logs` were slower in every sitting of the final design. In a running cluster of six, early in this work, matching took a fifth of all processor time on `adverts`, at 1.2 µs an event: twice what it takes alone.

On six brokers on the busy development machine, for 6 s and once each, p99 was 451 ms on `adverts`, 180 on `listings` and 135 on one random load. None fell seconds behind, and none met 25 ms.

## What is left

- A leaf no longer has exact bounds, so a price that equals a bound costs a check, 0.4 to 2 an event on Tidewater. Each such filter also has a check written only for that.
  Exact bounds in place of the unused row would undo most of the loss.
- A flat row has either a tag or a link. With both, a filter such as `card = 'x' AND amount > 5` would need no check unless its bytes tie.
- The planner knows nothing of screens, digests or the limit of four tests. It counts too few of the lookups that find a bucket, so seeds 4, 223 and 9016 have 14 to 20.
- The first plan made from real events moves every filter, which takes 0.3 to 5 s of processor time, in slices.
- An infix that is not a key has no test, and only one can be a key (seed 9009). A weighted sum with weights of both signs, each subscriber's own, is still only checked.
