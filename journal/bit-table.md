# A bit-parallel table, so that no form of selector is a cliff

**Status: stands.** It answers [hard-loads.md](hard-loads.md), where 46 of 81 loads took more than 6 µs an event at 200,000 filters and 22
took more than a millisecond. [The index's README](../src/matching/index/README.md#the-bit-table) says how it works, and
[trees-of-constants.md](trees-of-constants.md) covers the arithmetic. [plans-without-events.md](plans-without-events.md) corrects its guesses, and
[prechecks.md](prechecks.md) records an attempt to make it less than linear.

## The problem

A table of rows rules a filter out by a key or a box. Many filters have neither. Their tests are each weak, and only a dozen together are
selective. A check takes 25 to 200 ns, so at 200,000 filters an event can afford about 30 of them. These loads needed hundreds, or one for
every filter. No structure is logarithmic for every conjunction, so the general answer has to be a linear one with a tiny constant.

## Options

| Option | Why, or why not |
|---|---|
| More kinds of cut, one for each form | Each mends one form, and the next load has another |
| A bitmap over **filters** for each value or bin, ANDed for each event | It does not care how large a group is. But twelve ranges take 38 MB at 200,000 filters, which every group would read, against 6 MB of programs. It also has no place for nested ORs. Worked out, not built |
| **A bitmap over events for each test,** and a program for each filter | It takes any formula, a change is an append, and the bitmaps stay in the second-level cache. It is poor for small groups |

The limit is one load of 64 bytes for each bitmap that a program names. That took 0.55 ns from the first-level cache and 1 ns from the
second. Ten tests on 200,000 filters are then 2 to 4 µs an event in groups of 512, and the table is near that.

## Results

One run each, by `bench/matching/cliffs` or `index_bench --trace`, in groups of 512 on one core of a very busy AMD EPYC with AVX-512. Like runs
differed by up to half. "Before" had groups of 32 or 128. The raw rows are in [bit-table.jsonl](../bench/results/bit-table.jsonl).

Of 99 hard loads at 200,000 filters, 20 take more than 6 µs an event, and the worst takes 21. At 20,000, 18 take more than 1.5 µs, and the worst 9.
A change takes more than 4 µs on 66, the reading of the clock included, and a filter more than 1,000 bytes on 11. Twelve fresh seeds of `random`
stay in rows, and take 0.3 to 1.6 µs.

| Load | Before, at 200,000 | µs an event: 20,000 | 200,000 | 2M | µs a change | Bytes a filter |
|---|--:|--:|--:|--:|--:|--:|
| Two or three keywords (trace) | 409 | 1.2 | 2.7 | 14 | 2.7 | 285 |
| Three to five ORs of equalities (trace) | 102 | 0.9 | 4.9 | 42 | 5.1 | 623 |
| A key and own weights (trace) | 62 | 0.7 | 2.0 | 8.4 | 4.4 | 515 |
| Seven to ten thresholds (trace) | 26 | 0.7 | 3.2 | 31 | 3.4 | 435 |
| A key and `NOT IN` (trace) | 11 | 0.7 | 2.3 | 13 | 5.2 | 425 |
| Four to eight bands (trace) | 11 | 1.4 | 8.4 | 54† | 5.4 | 447 |
| A dozen small fields (trace) | 11 | 0.6 | 2.9 | 39† | 2.8 | 295 |
| Topics with open levels (trace) | 7.2 | 1.5 | 4.1 | 28 | 3.0 | 373 |
| `form-not-like` | 46,617 | 1.2 | 9.8 | 83 | 16.2 | 426 |
| `form-mixed-weights` | 33,765 | 0.5 | 2.0 | 26 | 4.6 | 462 |
| `form-not-in` | 17,420 | 0.3 | 2.4 | 18 | 8.6 | 814 |
| `industry-fleets` | 9,516 | 0.5 | 1.6 |  | 3.8 | 601 |
| `random-wide 8` | 2,629 | 3.0 | 21 |  | 11.8 | 895 |
| `form-hundreds-of-alternatives` | 1,656 | 1.5 | 8.3 |  | 11.2 | 926 |
| `form-rare-tests` | 1,069 | 3.5 | 15 |  | 7.2 | 378 |
| `form-several-lists` | 265 | 1.9 | 9.3 | 144 | 5.6 | 514 |
| `form-pattern-pieces` | 51 | 1.3 | 2.4 | 20 | 2.9 | 252 |
| `industry-news` | 18 | 1.8 | 9.5 |  | 11.1 | 736 |
| `form-many-alternatives` | 8.6 | 1.7 | 14 |  | 55.7 | 2,972 |
† Without a warm-up. With one, neither finished within five minutes. The likely cause is that the benchmark waits for a review of all two
million filters, which gets only 4% of the time of matching.

## What each step gained

These are µs an event at 200,000 filters.

| Step | Before, and after |
|---|---|
| Four programs take each step together, in place of a loop for each shape | Clauses 11.9 to 5.5, four lists 17.2 to 11.0, thresholds 4.0 to 3.5 |
| Absent values are skipped, edges are found through a table, and a column with few bounds has fewer edges | 150 sparse attributes: 28 to 20 |
| Weak guards only while shelves stay long. Starting on a shelf takes about 50 ns | Seed 467911 of `random`: 8.9 to 6.1, together with the step above |
| A very narrow band always takes cells, even if its low end happens to be an edge | 225 expressions: 30 to 16, and 58 checks an event to 5 |
| Arithmetic with a modulo gets a column, since no tree can take it | Seed 4 of `random-wide`, at 20,000 filters: 12,428 checks an event to 19, together with the next |
| A tree is chosen by what all the other tests rule out, and not by what one program could hold | See above |
| An AND of ORs is not multiplied out beyond 16 terms | A change of the clauses: 12 µs to 5.6 |
| No check where the remainder says all that the terms do | Forty alternatives: 14.4 to 11.8, and 2,970 bytes to 2,050. Clauses: 620 bytes to 280 |
| A group of up to 16 events stops at every word | Clauses, one event at a time: 1,950 to 910 |

## Wrong guesses

- **That a formula could price the table.** The first plan guessed from the conditions. It sent a third of 24 seeds of `random` to the bit
  table, where most took two to five times as long, because a hundred columns cost microseconds before any program runs. Now the planner runs a
  small table on its sample. It still guesses before the first event, but then the bit table must win by a wide margin.
- **That made-up events could count checks in vain.** For sets they can. They pass ranges about ten times as often as real events do, so
  each range is discounted.
- **That programs must be written again once events have been seen.** On twelve loads, those that were written from the popularity of
  values among filters were as fast. They are now written again only if checks in vain double.
- **That any arithmetic with constants of its own is selective.** `x - 0.14 < 0.05` passes half of all events, and in a tree it led to
  2,800 checks an event. Arithmetic on one value is now only loosened.
- **That the terms could simply be dropped where the remainder repeats them.** An exact OR that had been multiplied with an inexact one
  went too. Only the attributes that the remainder tests are now left out.
- **That the planner errs only toward rows.** The `logs` shape has two dozen tables that most events skip. They were priced at seven times
  their measured work, and its long strings at a third of what the bit table takes for them. So it moved, and took 3.3 µs in place of 0.46.
  A measurement can now halve the prices of rows too, and the bit table has a larger fixed price. It takes 0.40. The results above are from
  before that change, which keeps some of the quickest of those loads in rows.
- **That the search for pieces is linear with a small constant.** Each length that a stem has is a lookup. With the pieces `a`, `aa` and so
  on up to 64, a megabyte of `a` took 1.3 s in one step, and no tenant was charged. A stem now gets eight lengths, further pieces are cut
  to one of those and checked, and a group stops at 512 kB of attributes. That event now takes 0.4 s, which is still charged to nobody.

## What is left

- **Small groups.** One event alone takes 50 µs (keywords) to 2 ms (four lists) at 200,000 filters, and 32 events take 140 µs to 2 ms
  together. A busy broker has large groups, so this costs an idle one latency and processor time, but not throughput. Pages that held all
  first words together would read a quarter as much.
- **Changes.** They take about 0.3 µs for each test, which is as much as parsing. So filters of 20 to 80 tests miss the aim of 4 µs.
- **An OR of 40 pairs** has 40 programs, and takes 12 µs an event where 32 hulls in rows took 8.6. A second guard would skip most of them.
- **A plan made without events can be wrong.** Seed 1 of `random-wide` takes 44 µs until it has moved, and then 15.
- **Many columns.** Each costs every event 15 to 50 ns, so 225 expressions take 7 µs even at 20,000 filters.
- **Bitmaps are shared by all tenants,** and no quota covers them. One that takes them all leaves the others' new tests to their checks.
