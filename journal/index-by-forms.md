# Planning by forms, wide boxes and cheaper checks

**Status: stands.** It keeps the structure of [flat-index.md](flat-index.md), and replaces its planner, its checks and its boxes.

## The problem

Matching was the largest marginal cost of most loads. With 333,000 filters, the median of 285 random seeds took 0.9 µs an event, a tenth took over 2.5, and the worst 71. Every edge of six matches
every event, so 3 µs is nine cores. Counting visits table by table, and profiling 20 seeds, gave four causes:

1. **The planner added one cut at a time, for all terms together.** A form of six weak thresholds gains nothing from boxing one more. Such terms ended in a table like `hs0<`, at 500 visits an event,
   because each table had one price for all forms. Boxes had room for only four bounds.
2. **A run begins under the plan that was made before any event.** The benchmark had always let the index adapt first. Half of all seeds then moved every filter, which took 0.3 to 10 s of a core
   while nothing could be matched, and overlapped the first burst.
3. **Checks took over half of an ordinary load's time,** 60 to 100 ns each.
4. A price that equalled a bound cost a check, so every filter of Tidewater had one.

## Designs that were weighed and not built

| Design | Why not |
|---|---|
| Crowded buckets fork by themselves, with no planner | It needs no statistics, but each bucket then has cuts of its own, and a group of events can no longer go through a table together |
| One R-tree of bytes, in place of pages, digests and trees | Bytes cannot tell apart the prices of one symbol, and do not follow drift. For many bands the estimate was no better than grids |
| Rows that decide a match unless a byte ties | Of the forms of eleven hard seeds, only a quarter could ever be decided so. The rest have long strings, patterns, arithmetic or `OR` |
| Exact doubles beside the floats in a leaf | Twice the lines. Counting in decimal steps makes the floats themselves exact |
| Trusting a secret 64-bit hash of a long string | A wrong delivery every 200 days for each broker, at worst |
| Checks run a stage at a time over all candidates, with a queue for each operation | No mispredicted branch, but about 25 instructions a test against 16 |

## What each change gained by itself

Visits and checks are for each event at 333,000 filters. Times are of old and new side by side on a busy machine, where the same program moved twofold between minutes.

| What was wrong | The change | Gain |
|---|---|---|
| A prefetch that misses the TLB holds up the loop, and one to the second cache is dropped | Prefetches in bursts of 32, all to the first cache | Checks of `adverts` 270 ns to 190. With small pages, a trial loop went from 125 ns an item to 38 |
| A check took a mispredicted branch for each kind of test, and searched lists of strings in turn | Ranges and short sets are one instruction with no branch. AND and OR are forward jumps. Strings are found by a fingerprint | With the bursts, a quarter to 45% off checks. Seed 11001: 2,470 ns to 1,070 |
| Ties in leaves | Words count decimal steps, and a bound is exact if the next double has another word | Tidewater: 0.5 checks to none, 350 bytes a filter to 283 |
| Cause 1 | Each form has its own search and prices, a tree takes all the bounds that are left, and tables are chosen by facility location | Work before any event, over 35 hard loads: 0.82 times. Seed 11034: 3,353 visits to 524 |
| Made-up events passed too few thresholds and ignored screens. Even scales gave clustered bands any width | Times pass all thresholds, bands place the events, screens are priced, and a scale may be straight | 0.72 times. `rides` left its tree for a grid: 293 ns to 178. `logs`: 443 to 266 |
| The planner asked the old plan where a term would go now, not where it was | It samples the filters' real tables | Seed 11011: 42 visits to 7.7. Seed 12038: 66 to 16 |
| A visit read eight neighbouring rows, of which two had passed their digests | It gathers eight from the whole page | `listings`: 29 visits to 13, 514 ns to 376 |
| Every `OR` multiplied the rows | One that rules out too little is left to the check | Seed 503979: 51 visits to 21, and a change from 12.8 µs to 9.9, together with the row above |
| A tree's cost was shared out by how many events lie in each box, so thin boxes paid nothing | Each term pays for the descent | Seed 720012: 160 visits to 6 |
| Loads of 1,000 forms had one sampled term of each | Families of terms that share conditions get a search too | Seed 11071: 47 visits to 28. On four others it was within the noise |
| Expressions were computed with a test for integers at every node | Columns of doubles, with the old evaluator wherever those might differ | `spreads`: 488 ns to 330 |
| Made-up events could all fail a threshold, and the plan then relied on it | Before any event, each threshold is taken to pass a tenth | Seed 760004: 158 visits to 59 |
| Moving filters took up to half of matching's time, in bursts too | Matching pays the square of the share saved, and the edge does the rest in spare time | Not measured by itself. Adapting 50 seeds took 16 s in all, where it took 31 |
| A replay asked about each candidate's session, at three cache misses in a row | It prefetches them for the whole group | Seed 760001 on six brokers: 1.40 cores to 0.19. The run still did not finish, since sessions fell behind for another reason |
| A change prefetched three lines for each row, sieves lay 17 KB apart, and words were made one at a time | Two lines to add and one to remove; sieves side by side; two words at once | Within the noise of this machine |

## Wrong guesses

- **That eight sides would cure the thresholds.** Under the old planner they took seed 805251 from 68 visits to 184. The sides were there, and the greedy search did not fill them.
- **That prefetching in bursts gains nothing,** as the earlier entry found. It gains nothing while the host gives large pages and is quiet. On a crowded host, walks of the page tables were most of a check.
- **That an unknown form should get a tree of its own if it is dear.** Seed 720247 then had 917 tables and 70 lookups.
- **That a share which no sampled event showed is tiny.** Dropping `OR`s by such shares took seed 11039 from 5 checks to 10.
- **That a plan which saves 3% is worth adopting.** Two seeds never stopped moving, because each sample flatters its own plan by more than that.
- **That a row should cost several times its processor time,** because changes are made on one thread. Tidewater's long lists then left their keys for one shared tree, at two checks an event: 166 ns, against 98 after.

Highway was not brought back. Its functions are dispatched for each instruction set, and the new vector code is a few instructions inside scalar loops, which must be inlined. It needs only SSE2, and is in `base/lanes.h`.

## Results

One core, AVX2, 222,000 filters, a change for every ten events. Nanoseconds.

**The named shapes.** The first figures are medians of three runs on the busy machine, with 47954efc and the final code sharing one core. Their changes include a slow clock, about 1 µs. The last column is the median of
three runs on the quiet machine at `1fc0b57a`, before the last wrong guess above was undone. The run of 47954efc there was lost to a mistake in the script.

| | An event: 47954efc, now | A change: 47954efc, now | Bytes a filter | Quiet: event, change |
|---|--:|--:|--:|--:|
| Tidewater | 156, 119 | 3,532, 4,124 | 202, 288 | 199, 1,330 |
| `adverts` | 1,735, 436 | 9,052, 4,936 | 1,106, 855 | 528, 2,606 |
| `logs` | 874, 312 | 2,228, 2,428 | 182, 328 | 319, 1,242 |
| `listings` | 976, 355 | 3,880, 2,576 | 449, 233 | 371, 1,137 |
| `rides` | 605, 257 | 2,896, 3,146 | 118, 270 | 176, 1,074 |
| `payments` | 419, 290 | 3,112, 3,219 | 366, 430 | 170, 975 |
| `telemetry` | 808, 623 | 3,859, 3,636 | 272, 320 | 518, 1,397 |
| `gauges` | 339, 407 | 2,737, 3,212 | 85, 183 | 286, 1,151 |

**Fresh seeds.** On the quiet machine, 31026 to 31050 took 722 ns an event at the median and 2,089 at worst, and 1,939 a change. On the busy one, 32001 to 32050 ran once each beside `d5a52d1c`. The median event went from 902 ns to 637,
and a change from 2,790 to 2,880. Tidewater took 93. Eight seeds were over 2 µs before, and four are now. The worst read 7,024 while other work was running. Run again by the processor's clock, those four took 649 to 1,752, and 883 to 2,660 before.

| Target | Result | |
|---|---|---|
| `adverts`, `logs` and `listings` three times as fast as 47954efc | 4.0, 2.8 and 2.7 times | Met, missed, missed |
| The other shapes at most a tenth slower | `gauges` is a fifth slower. Tidewater was a quarter faster, and 9% slower in an earlier sitting. The others are faster | Missed on `gauges`, and on the changes of it and Tidewater, by 17% |
| Fresh seeds: the median within 5 times Tidewater's, and none over 15 | 6.8 times, and several over 15 | Missed |
| A change: 2 µs at the median | 1.94 on the quiet machine, over 25 seeds | Barely met |
| No operation over 1 ms | At most 0.8 ms on the named shapes and 24 seeds, and 1.5 on one. Up to 7 ms with 2M filters | Missed |
| From 20,000 to 2M filters at fixed matches, 4 times | 1.3 to 2.7 times on 31001 to 31010, on the busy machine. A seed may draw other forms at the other size | Met |
| 600 bytes a filter on Tidewater | 288 | Met |

On six brokers on the busy machine, in one run of 8 s before the last few changes, `adverts` had a p99 of 121 ms against a target of 25. Matching took 2.2 cores and changing the index 1.0, of the brokers' 13.

## What is left

- Loads whose filters have many `OR`s or optional parts, about one seed in twenty, still take 2 to 4 µs an event and 7 to 12 µs a change. A cluster of six falls behind on them. Two thirds of such a change
  only reads the filter and the plan, and could run on many threads if checks and rows did not count their uses of the catalog as they are written.
- Before any event, those loads take up to three times their later work (720104, 720144, 11034). An exception that real events do meet is unknown until then too (12038).
- A node of eight sides is nine cache lines. Thresholds would do with 16 bits each.
- Each table with an infix reads the whole string again.
