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

## Wrong guesses

- **That eight sides would cure the thresholds.** Under the old planner they took seed 805251 from 68 visits to 184. The sides were there, and the greedy search did not fill them.
- **That prefetching in bursts gains nothing,** as the earlier entry found. It gains nothing while the host gives large pages and is quiet. On a crowded host, walks of the page tables were most of a check.
- **That an unknown form should get a tree of its own if it is dear.** Seed 720247 then had 917 tables and 70 lookups.
- **That a share which no sampled event showed is tiny.** Dropping `OR`s by such shares took seed 11039 from 5 checks to 10.
- **That a plan which saves 3% is worth adopting.** Two seeds never stopped moving, because each sample flatters its own plan by more than that.

Highway was not brought back. Its functions are dispatched for each instruction set, and the new vector code is a few instructions inside scalar loops, which must be inlined. It needs only SSE2, and is in `base/lanes.h`.
