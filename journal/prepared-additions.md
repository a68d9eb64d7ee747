# Preparing additions beside matching

**Status: not in the product.** It describes [unreleased-speed-work.patch](../experiments/unreleased-speed-work.patch), and its figures are those of that code.

**Decision.** Workers work out a filter's rows and check while the index is only being read. The serial update just writes them.

## The problem

Random loads whose filters have many terms cost an edge's index [10 to 39 µs a change](cost-of-a-change.md). Nothing is matched meanwhile, so six brokers fell [seconds behind](cliffs.md) with cores idle.
Profiles of seeds 503979 and 760004 were flat: no function of the index had 5% of the samples. So the work had to move, or there had to be fewer rows.

## The options

| Option | Verdict |
|---|---|
| **A draft that only reads, and a serial commit** | Built. It halves the serial time, and leaves the plan as it was |
| Fewer rows for each filter | Tried by hand, below. It gains a fifth to a third, and matching pays |
| Preparing only the conditions and the choice of tables | Not built. Listing the rows would stay serial, and conditions are no smaller to hand over than rows |
| Preparing on the thread that parses | Not built. That runs during updates too, so the catalog would need snapshots |
| Preparing in a round's second stage | Not built. Deliveries would not wait for it, but the next round's matching would |

One `Drafter` serves both ways. If it may write, it adds the attributes, axes, tables and columns that a filter needs. If not, it gives up on such a filter, and the update drafts that again. A draft counts as a use of nothing.
It is out of date if the plan has changed, an attribute of its check has gone, or one of its tables has freed a column. Screens only widen, so a draft lists what they must let through. Giving up instead would fail
every filter whose bounds drift.

## What it gains

`index_bench --blind --filters 333000 --batch 128 --lag 1000`, with and without `--prepare`. These are µs for a change, the least and the most of four runs, on a machine three to five times oversubscribed.

| | Before | Now, unprepared | Prepared: serial | Prepared: on any thread | Drafts that served |
|---|--:|--:|--:|--:|--:|
| Seed 503979 | 9.0 to 14.8 | 9.6 to 14.5 | 4.5 to 10.1 | 4.2 to 8.0 | 99.9% |
| Seed 760004 | 5.7 to 7.2 | 4.7 to 7.3 | 2.7 to 6.1 | 2.5 to 5.3 | 99.6% |
| `adverts` | 2.4 to 15.4 | 2.7 to 4.9 | 1.4 to 1.6 | 1.3 to 1.4 | 100% |
| Tidewater | 1.4 to 6.3 | 1.3 to 7.0 | 1.0 to 1.9 | 0.4 to 0.7 | 100% |

Lookups, visits and checks did not change. The benchmark prepares on the core that commits, so it leaves out moving a draft between caches. An edge prepares only filters with 128 bytes of terms or more, which is a guess.

Two brokers and the generator on four cores of the same machine, at `--scale 0.04` for 5 s, showed no clear gain. Other work shared those cores. Every run was right. The figures are p99 in ms, for each run.

| Seed, changes a second | Delivery before | After | Change before | After |
|---|--:|--:|--:|--:|
| 503979, 12,000 | 23, 16, 21 | 51, 42, 22 | 56, 43, 54 | 111, 104, 48 |
| 503979, 40,000 | 55, 31 | 31, 27 | 5,112, 803 | 516, 934 |
| 760004, 60,000 | 39 | 30 | 135 | 197 |

The first row may be a real loss, since a round's deliveries now wait for its preparations.

Six brokers on the quiet machine, with TLS and the full load, did not show that loss. These are `7fbcd3fa` and `d6a8765c` in turn, one run of 6 s each, in ms. Nearly the same code as the first had earlier given `adverts` a p99 of 98, so
the gain there is within the noise. The two seeds are short of processor time, which preparing does not save.

| | p50 before, after | p99 before, after | Change p99 before, after |
|---|--:|--:|--:|
| `adverts` | 16.4, 13.3 | 147, 109 | 311, 270 |
| Seed 760004 | 3,342, 2,425 | 6,816, 6,423 | 7,864, 7,340 |
| Seed 503979 | 3,604, 3,277 | 7,471, 7,864 | 10,748, 10,224 |

## Fewer rows

`CostModel::cost_of_a_copy()` was multiplied by 4, and `kChecksWorthATerm` by 5. One run each, with `--warm-up --prepare --cpu-clock`, whose slow clock is in the figures.

| ns | 503979: event, serial, prepared | Bytes a filter | 760004: event, serial, prepared | Bytes a filter |
|---|--:|--:|--:|--:|
| Neither | 1,441, 3,378, 4,401 | 1,240 | 1,591, 3,561, 2,914 | 868 |
| Dearer rows | 1,442, 2,684, 3,971 | 868 | 1,795, 3,050, 3,024 | 818 |
| More `OR`s left to the check | 1,535, 2,716, 3,497 | 975 | 1,692, 3,960, 2,896 | 980 |
| Both | 1,513, 2,295, 3,006 | 786 | 1,768, 2,834, 2,958 | 742 |

Each of six edges matches every event and makes a sixth of the changes, so it has twenty events for a change. At that ratio both together save 3% of the index's time on one seed, and cost 7% on the other. Neither was kept.

## Wrong guesses

- **That two thirds of a change would move.** The removal of the old version stays serial too, so it is half.
- **That a table has one screen on each axis.** A term with a set and a negated set on one attribute made two, and a widening found only the first. The comparison with a scan caught the lost matches.

## What is left

- Moving filters to a new plan is still serial, drafting included: 3.5 s of a core on seed 503979 once events begin, and 1.2 s on 760004. It could use drafts too.
- Planning is serial, though it mostly reads.
- Rows of different tables could be written and removed side by side, given a pool for each.
