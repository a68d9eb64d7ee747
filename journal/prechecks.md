# Trying one event against 64 programs at once

**Status: rejected.** The code is [prechecks.patch](../experiments/prechecks.patch).

**Problem.** The [bit table](bit-table.md) runs every program whose guard some event of a group has passed. If all tests are weak, that is all of them:
2 to 4.5 µs an event at 200,000 filters in groups of 512, and 2 ms for a group of 32. Half a million events a second leave about 2 µs.

**The design.** Each event gets a *sketch* of 64 bytes: a code for each of 32 columns, and a Bloom filter of the other tests that it passes. A program gets a
*precheck* of up to 16 tests on single bytes. Prechecks lie 64 to a page, byte beside byte, so that one shuffle and three more instructions try one test of a
whole page on one event. Pages are sorted by their first three tests, and each has a hull that most events fail. Only programs whose prechecks pass are run.
The estimate was 1.5 µs for all the weak loads, and a cost in proportion to the events.

## Results

These are µs an event at 200,000 filters, one run each with AVX-512 on a busy machine. It agreed with a scan on ten loads under churn.

| Load | Groups of 512: without | With | Groups of 64: without | With | Tries of a page, each event |
|---|--:|--:|--:|--:|--:|
| Three to five ORs of equalities | 5.6 | 20.6 | 36 | 64 | 225 |
| Four to eight bands | 7.0 | 19.2 | 31 | 26 | 517 |
| Seven to ten thresholds | 4.0 | 8.3 | 19 | 22 | 166, and a third stayed on shelves |
| A dozen small fields | 4.5 | 12.0 | 16 | 31 | 226 |
| Topics with open levels | 4.8 | 6.0 | 5.1 | 5.3 | 14 |
| Two or three keywords | 3.1 | 3.0 | 3.2 | 2.1 | 10 |
| A key and `NOT IN` | 3.6 | 1.9 | | | 2 |
| `industry-news` | 7.6 | 8.0 | 8.5 | 6.9 | 4 |

## Wrong guesses

- **That instructions were the cost.** It is cache lines. On this machine a line from memory takes 2.2 ns in a long run, but 9 ns in runs of a
  kilobyte and 11 ns at random, with a latency of 170 ns. A precheck takes four bytes a test where a program takes two, pages are 70% full, and a group
  of 512 reaches nearly every page. A try took 21 to 80 ns, where 6 had been expected.
- **That sorting would make hulls pass a sixteenth of the events.** They passed about twice that, since neighbours test different attributes.
- **That a program that passes is cheap.** It is out of the cache, and takes about 130 ns.

Tuning might have brought the last four rows to half of the shelves' time, which is 0.5 µs of 3, for 900 lines. Nothing in sight would have mended the first four.

## What else was tried on the shelves

| Change | Result |
|---|---|
| A program stops at every word if its guard has at most 16 events, however large the group | **Kept.** Programs of a key and `NOT IN`: 2.1 µs to 1.5. `industry-news`: 2.7 to 1.9 |
| One address for both halves of a bitmap under AVX2, which saves three instructions of eight | No gain. The loads wait for the second-level cache |
| Prefetching ten shelves ahead in place of four | None above the noise |

## The rival

`index_bench --bitmaps` runs the other way round: a bitmap of filters for each value or bin, which every event ANDs. It is the quickest rival that we know for
weak tests. These are µs an event in processor time, one run each on the same busy machine. Their matches agreed.

| | Bitmaps: 20,000 filters | 200,000 | The index, in groups of 512: 20,000 | 200,000 | One event at a time: 20,000 | 200,000 |
|---|--:|--:|--:|--:|--:|--:|
| Bands | 3.0 | 18 | 1.4 | 6.2 | 101 | 657 |
| Thresholds | 2.7 | 14 | 0.7 | 3.7 | 53 | 222 |
| Small fields | 3.4 | 13 | 1.1 | 3.7 | 24 | 92 |

So the index is three to four times as quick at 200,000 when it has full groups, and **7 to 35 times slower for an event that comes alone.** The yardstick runs
every filter that its bitmaps pass, and finds each attribute by its name, so a tuned one would be quicker.

## What is left

A group costs about the same with 64 events as with 512, so groups of 1,024 should take a third less for each event. The real gain needs groups of
thousands, in which the events of each guard could be packed into one bitmap. That would help most when a broker is behind.
