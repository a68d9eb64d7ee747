# Trees of subscribers' own constants

**Status: stands.** It replaces the bounds on the greatest and least attribute in [arithmetic.md](arithmetic.md), and the bounds that dropped an offset.

**Problem.** A formula with constants of the subscriber's own among several attributes was only checked: 1 to 34 ms an event at 200,000 filters
([hard-loads.md](hard-loads.md)). `loosening.cpp` had a rule for each of five formulas, and any small change to one, such as a scaled axis in a circle,
fell off it. We wanted one mechanism. [The folder's README](../src/matching/constants/README.md) describes the one that was built.

## What a shape is

| Option | Why, or why not |
|---|---|
| The expression as written, with its constants blanked, evaluated in interval arithmetic | Not built. Each way of writing a formula is another shape, `2 * a + 4 * b > 6` and `a + 2 * b > 3` are far apart, and each node runs an interpreter |
| **Multiply out, so that every test is a weighted sum of terms** | One inner loop. Scaling removes a dimension, which turns `n^(2/3)` into `n^(1/2)` for two weights. A divisor with constants is handled by multiplying by its square |

Multiplying out is poor for circles, whose terms nearly cancel: 6 µs an event, against 0.6 for a bounding box in the ordinary tables. So sums of
squares are still loosened, now with any positive weights. Tilted ellipses go to the trees.

## Each step

These time the trees alone, at 200,000 filters with two matches an event, in groups of 512, after half of the filters had been replaced. Each is one run, in
processor time on a busy machine, so times are good to a factor of 1.5. *Visits* are tests of one event against one node, and are exact.

- *Band:* `w * a - v * b BETWEEN n AND n + 0.0015`.
- *Six:* a threshold 4.2 deviations out, on six attributes near 100.
- *Subsets:* the same on two to five attributes of twelve, which makes 1,573 shapes. *Keyed* divides those among 200 keys.

| Step | Band: µs, visits | Six | Subsets | Keyed |
|---|--:|--:|--:|--:|
| An R-tree for each shape, each event by itself, frames fitted to samples (ee13dd56) | 9.4, 361 | 272, 6,719 | 609, 18,482 | 61, 625 |
| Events visit a node together; rare shapes share trees; leaves split downward; samples are of different events | 3.4, 340 | 2.9, 80 | 10, 285 | 11, 134 |
| Frames are first guessed from the filters | 1.8, 308 | 1.7, 74 | 9.7, 296 | 8.2, 67 |
| Weak correlations are left in | 3.3, 310 | 2.0, 52 | 5.4, 112 | 7.2, 67 |
| A box's size only breaks ties, and the tree may grow deeper | 1.5, 152 | 1.6, 46 | 3.0, 94 | 5.7, 69 |

The second row has four changes, which were not timed apart. But each column owes nearly all to one of them: the band to visiting together, since its visits
hardly fell, the six to the samples, and the keyed subsets to sharing.

| Before the tree has seen an event | Band | Six | Subsets |
|---|--:|--:|--:|
| Without a guess | 6.1, 870 | 174, 27,811 | 232, 23,298 |
| With the origin guessed by least squares on the bounds | 4.1, 761 | 13, 919 | 13, 658 |

AVX-512, AVX2 and SSE2 took 2.1, 2.7 and 4.8 µs on a band, and 156, 251 and 668 µs where nothing could be ruled out. Sharing from two, four or eight trees in a
scope differed by less than the noise, but for the subsets without a key, where eight was best.

## In the whole index

These are µs an event from `index_bench`, in groups of 512 after a warm-up, one run each on the same busy machine. Matches grow with the filters, to about 20.
The aims were 1.5, 6 and 15. The loads with no earlier figure were written after the trees, by their author, so they are not unseen ones.
The figures were taken at several commits up to 2b43df4f.

| Load | Before, at 200,000 | 20,000 | 200,000 | 2,000,000 |
|---|--:|--:|--:|--:|
| `form-mixed-weights` | 33,765 | 0.4 | 3.1 | 23 |
| `form-own-weights` | 6,741 | | 2.4 | |
| `form-ratio-and-offset` | 29,855 | | 3.8 | |
| `form-shifted-ratio` | 11,455 | | 4.0 | |
| `form-common-expressions` | 14,651 | | 4.1 | |
| `form-negative-reference` | 6,801 | | 2.0 | |
| `industry-fleets` | 9,516 | | 2.2 | |
| `industry-grid` | 1,077 | | 4.0 | |
| `form-own-threshold` | | 0.2 | 0.5 | 8.7 |
| `form-own-ellipse` | | 0.2 | 1.0 | 7.3 |
| `form-own-basket` | | 0.4 | 2.9 | 24 |
| `form-own-among-others` | | | 3.4 | |
| `form-own-deadline` | | | 5.9 | |
| `form-own-signals` | | | 7.5 | |
| `form-own-corridor` | | 0.9 | 8.6 | 64 |
| `form-own-quotient` | | | 8.9 | |
| `form-own-margin` | | | 10.5 | |
| `form-own-tilted-ellipse` | | | 10.6 | |

Times grow faster than visits do, because a tree of two million points is far out of the cache, and few events of a group share a leaf. A change takes 4 to 11 µs,
where the aim was 4. About half of that is the trees'. A filter takes 440 to 700 bytes of index.

## On six brokers

These are three runs of 8 s each at c6592112, on a quiet machine with TLS, with 600,000 filters and 150,000 events a second. Times are in ms. The aims were a p99 of 25, a
worst second of 50, and 100 for a change. Every answer that was checked was right. The older code was not run beside them.

| Filters | p50 | p99 | Worst second | A change | Brokers' cores |
|---|--:|--:|--:|--:|--:|
| A key, and a threshold on three of six signals with own weights | 8.1-8.2 | 13.6-14.1 | 14.6-15.6 | 51-54 | 7.0-7.4 |
| Two or three words in a headline | 8.7-9.0 | 18.9-21.5 | 21.5-25.6 | 70-78 | 7.0-7.6 |
| Topics of seven levels, some of them open | 9.5-10.0 | **36-42** | **49-64** | **123-139** | 8.7-9.4 |

The topics miss, and we have not traced why. In the index alone, a quarter of their time went to tables that read the text once more each. Tripling the planner's price for such
a table showed nothing, since at the size that we tried it had chosen none.

## Wrong guesses

- **That an R-tree is good enough for points.** Sixteen times the filters took 6.5 times the visits, where the theory says four. Two things made boxes overlap. Splitting
  an inner node cannot separate its children cleanly. And charging a box a 64th of its size, to break ties, let small boxes take points from inside large ones: a
  fifth cost 1,630 visits, a 64th 382 and a ten-thousandth 152.
- **That sampling in proportion to work would do for fitting a frame.** When an event took 1.7 ms, all 56 samples were of one or two events.
- **That a mean and a covariance describe events.** With one event in 25 at 1e15, or with values spread over nine orders of magnitude, the origin moved so far
  that floats could not tell ordinary events apart, and every filter was checked. Wild values are now left out, and a term with very small values keeps its origin.
- **That one key is all that a formula needs beside it.** With two keys, two ranges and a formula that passes 3%, either choice left about 120 checks an event, and
  took 18 µs. Testing four bitmaps for each point that passes left 4 checks, and took 5.8 µs.
- **That the trees would replace all loosening.** A ratio takes 0.5 µs an event and 3.7 µs a change in the ordinary tables, and 2.0 and 8.7 in the trees. Summaries
  can also merge bounds. Only the bounds that fitted loosely were deleted. With them, `form-own-signals` computed hundreds of expressions, and took 71 µs and not 7.5.
- **That the order of operations could be ignored.** `received - sent` is exact in doubles and useless in floats. Summands that have no constant are therefore added up first.

## Correctness

`polynomial.cpp` and `frame.cpp` give the argument. Tests and a fuzzer bisect to the last bit at which a filter accepts an event, with constants and values of
every size. We removed five of the allowances for error in turn. The fuzzer caught four. The fifth matters only where weights cancel to a thousandth, and is
otherwise hidden by the others.

## What is left

- Work grows as `n^(1 - 1/k)` for thin bands on `k` terms. Dense weights in many dimensions are nearly a scan: a cosine above 0.97 in eight took 32 to 40 µs.
- A tree has one frame. Thresholds around several distant clusters of events, with no key to tell the clusters apart, are nearly a scan too. We did not time that.
- A division of two integers blurs a test by its dropped fraction, so a band that is far narrower than one is checked many times for each match.

## An independent check

A second reader compared the whole index with a scan on 120 seeds. Each had up to twelve random formulas, 1,500 filters under churn, and
bounds that were exactly some event's result. Events mixed integers, doubles from 1e-300 to 1e300, zeros of both signs, untyped text and
absent attributes, around origins of up to 1e18, and jumped once. None of 94 million matches was wrong. The same reader found that the
search for pieces could be made very slow, which [bit-table.md](bit-table.md) records.
