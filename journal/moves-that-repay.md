# Moving filters only when that repays

**Status: not in the product.** It describes [unreleased-speed-work.patch](../experiments/unreleased-speed-work.patch), and its figures are those of that code.

**Decision.** Once events flow, a term moves to another table only if the saving repays the move within 7.5 million events. Noise in a sample no longer changes a scale. Terms that fit no planned table share a few improvised ones.

## The problem

Subscribers come before the feed, so every run begins under a plan that was made without events. The first plan from real events was adopted if it saved 8%, and half of all random loads then moved most of their filters.
That takes 0.5 to 5 s in `index_bench`, and nothing is matched during a move. In one run of `adverts` on two brokers, changing the index took five times its usual processor time for the first two seconds, and the worst second was among them.
On six brokers, seed 760004 spent 3 cores on changes and moves from its second second to its eighth, against 1 before.

Figures below are from `index_bench` with 333,000 filters, one run each on a busy machine. *Work* is counted, not timed: 100 for an event, 2 for a table, 8 for a key, 35 for a lookup, 14 for a visit and 45 for a check.
Another sample changes one load's work by up to a third, so only the means say much.

## What each change gained by itself

| What was wrong | The change | Gain |
|---|---|---|
| Moving all filters had to save 30 ns an event, which repays it in 100 s | It must save in proportion to the index's size: 200 ns at 333,000 | 26 loads: adapting took 22.8 s in all, and now 14.1. Seven loads went from between 0.5 and 2 s to 0.1 or less. Work rose by 1%, and rows by 9% |
| A straight scale runs between a sample's extremes, which a long tail moves. Seed 950003 got a new scale, and so moved every filter, at four of its last five plans. Seed 503979 changed between an even and a straight scale for a difference of 4% | A straight scale stays while its slope is within eight times a fresh one's and it spans the bulk of the bounds. The other shape must be 15% better | Seed 950003: 1.3 s to 0.05. Seed 503979: 3.6 to 5.7 s, to 2.7 to 3.8 |
| A term that fitted no planned table improvised its own. Seed 720144 had 261 such tables, with 2% of its rows and three quarters of its lookups | It shares one that it fits, until sharing has cost as much as a table | Seed 720144: 323 tables to 92, and 69 lookups to 25. Seed 760004: 127 to 75, and 20 to 16. Ten hard loads: 11% less work |
| Such tables were too particular to be shared | After the first four, a new one has one cut | Seed 760004: 75 tables to 50. Work was level. It bounds the tables by the attributes, not by their pairs |
| Every run of a text was hashed and looked up | A sieve of 2 KB for each table with an infix | That function: 729 samples to 455, over 24 loads. It was 7% of matching |
| Each attribute of an event took 75 instructions to read | A known name leads straight to its column | That function: 193 samples to 144, over 8 loads. It was 6% of matching |

With all but the fourth, on 44 loads, adapting took 18.4 s where it took 37.7. Work afterwards was 1% less, and rows 6% more.

## What did not help

| Trial | Result |
|---|---|
| Dearer tables for loads of many forms, against overfitting | Fewer lookups and many more visits: 8% more work |
| Halving or doubling the weight of made-up events | The first plan cost 5% more, or 2% less with more moves afterwards |
| Letting a known form fall back on the prices for unknown ones | No change on nine of ten loads |
| A sample three times as large | 6% less work before any event, and none after. Pauses reached 29 ms |

*Wrong guess:* that reading events was a fifth of matching. The benchmark's own preparation matches each event against an empty index, and those samples were in the profile.

## The index against its targets

`bench/matching/against-release` at `e268f166`, on the quiet machine, with 222,000 filters under churn, after the index had adapted. The shapes are medians of three runs beside 47954efc, and one run of `gauges` took twice as long as the others.
Each seed was fresh, and ran once. [The runs](../bench/results/index-e268f16.txt) are kept, as are [those on a shared machine](../bench/results/index-e268f16-busy.txt), where `telemetry` was 5% slower and `gauges` 37%.

| Target | Result, in ns | |
|---|---|---|
| Three times as fast for an event | `adverts` 2,843 to 556, `logs` 860 to 332, `listings` 860 to 383 | Met at 5.1. Missed at 2.6 and 2.2 |
| The other shapes at most a tenth slower | `rides` 575 to 265, `payments` 198 to 166, `gauges` 256 to 272, Tidewater 64 to 72, `telemetry` 380 to 606 | Missed on the last two, at 13% and 59% |
| 50 seeds: the median within 5 times Tidewater's, and none over 15 | 556 at the median, and 2,377 at worst | Missed at 7.7 and 33. Twelve were over 15 |
| A change: 2,000 at the median | 2,080 | Missed by 4% |
| No operation over 1 ms | Five seeds had one: four of 1.2 to 1.3 ms, and one of 6.5 | Missed |
| From 20,000 to 2M filters, 4 times | 1.3 to 3.9 times. A seed may draw other forms at the other size | Met |
| 600 bytes a filter on Tidewater | 298, and 115 for the compiled filter | Met |

A change takes 8% to 90% longer than in 47954efc on six of the shapes. On `listings` it takes 41% less, and on `adverts` 61% less.

## What is left

- A saving too small to repay its moves in 7.5 million events is never taken, however long the load lasts. Seed 770001 keeps a quarter more work for that.
- These changes were not timed by themselves on a running cluster.
- On an ordinary load, checks nearly equal matches, and the largest costs are waits for memory.
- About one load in twenty has a thousand forms, or many rows in trees. Its first plan takes up to twice the later work, and six edges on 16 cores cannot carry that beside the moves.
