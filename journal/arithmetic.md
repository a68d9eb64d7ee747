# Arithmetic in selectors

**Partly replaced.** Weighted sums, and tests that these bounds fitted only loosely, now go to [trees of constants](trees-of-constants.md).

**Problem.** A trader could not write `ask - bid < 0.03`. Adding it to the evaluator alone would have been a trap, because a filter that the index cannot
narrow is run on every event. At an edge's 222,000 filters that took 2 to 6 ms an event on most of the loads below, where the budget is under a microsecond.

## What a result is

| Question | Options | Chosen, and why |
|---|---|---|
| Integer overflow | Wrap, as Java does; go on in doubles; unknown | Unknown. Wrapping gives a wrong answer silently, and no bound could be drawn from a test that may wrap |
| `x / 0.0`, and overflow of doubles | Infinity, as in Java; unknown | Unknown. `price / mid > 1.01` must not fire because `mid` is missing its first quote, and one rule serves both types |
| `7 / 2` | 3, as JMS says; 3.5 | 3. It is a hazard for feeds that print a whole price without a point, so the manual shows `1.0 * price / mid` |
| `0.1f` | Round to a float; a double | A double. Events have no floats, so the rounded value would equal nothing |
| `010` | Eight; ten | Ten, as stored filters mean. `010L` was never valid, so it is refused and not read in a way that Java would not |

`reply-to = 'a'` used to be a syntax error and is now a subtraction. It is still refused, because arithmetic cannot equal a string, and so is `reply-to IS NULL`.
`content-length > 5` cannot be told from `ask-bid > 5`.

## An expression is an attribute

Its encoding is its name. Terms, their codec, covering and the summaries needed no change, and the index needed one call. A comparison of two attributes is a test on
the expression `order(a, b)`, which is -1, 0 or 1. Testing `a - b` instead would have been wrong for strings, infinities and integers that overflow.

A ninth facet was the alternative. Every test of the form `facet == number` or `facet >= prefix` in the index and the summaries would have had to learn it. The price of a
name is that a selector may no longer name an attribute that begins with the bytes FF 00. The first release would have accepted one, in double quotes. Such a stored filter is
now reported to its session as invalid, and is not passed over.

## Constants of one's own

`price > mid * 1.013` and `price > mid * 1.014` are different expressions, and 100,000 of those cannot each be a dimension. `loosening.cpp` rewrites such a test as a sum
with a bound on its rounding error, and derives bounds on a shared expression. The exact test stays in the remainder.

Those bounds do not hold for every event. Dividing by `mid` needs it to be positive, and `price >= mid + 0.5` is true of `price = mid = 1e20`. Each such *exception* becomes one more
term. Exceptions are gathered for the whole filter, since one for each test would give `BETWEEN` four terms.

Nanoseconds for an event on one core, with 222,000 filters of the first twelve random loads that had such tests. Each is the least of two runs on a busy machine, with the R-tree index.

| Seed | Nothing indexed | Shared expressions only | Loosened too | The same without exceptions, which is wrong | A change, with exceptions and without |
|--:|--:|--:|--:|--:|--:|
| 1 | 443,000 | 47,100 | 24,500 | 22,400 | 3,790; 1,920 |
| 2 | 3,060,000 | 8,940 | 965 | 853 | 3,200; 2,460 |
| 4 | 140,000 | 53,900 | 70,500 | 66,400 | 5,250; 4,840 |
| 15 | 6,510,000 | 6,060,000 | 3,660 | 3,590 | 4,110; 4,270 |
| 16 | 2,070,000 | 803,000 | 1,540 | 1,470 | 1,570; 1,320 |
| 17 | No result in a minute | 1,080,000 | 872 | 728 | 1,940; 1,270 |
| 21 | 10,300 | 4,530 | 676 | 512 | 2,110; 1,720 |
| 28 | 5,090,000 | 4,590,000 | 660 | 576 | 2,480; 2,290 |
| 31 | 1,890,000 | 54,400 | 3,300 | 1,760 | 4,230; 1,840 |
| 36 | No result in a minute | 35,900 | 1,120 | 1,090 | 1,210; 1,190 |
| 38 | No result in a minute | 2,160,000 | 5,890 | 5,780 | 3,900; 2,840 |
| 48 | 5,410,000 | 21,600 | 2,810 | 2,270 | 5,650; 4,530 |

Seeds 1 and 4 have up to seven weak ranges in a filter, which is the R-tree's cliff and not arithmetic's. Exceptions cost about a tenth of an event's time, and a quarter of a change's.
A pair of dimensions that carry their own error, `a - b + e` and `a - b - e`, would need no exception. It was not built, because a narrow band would then look like two thresholds that
each pass half of the events, to the index's estimates and to the summaries' slack.

Because the first column is so dear, rules for scores (`price > mean + 2.5 * deviation`), products, quotients and sums of squares followed. Weighted sums with weights of their own, such as
`0.3 * a + 0.7 * b > 5`, are still only checked. No box covers a half-plane of unknown slope, so they need an index of the weights.

`loosening_test.cpp` bisects to the last value that a filter accepts, over integers and doubles of every size, and requires that the terms accept it too.

## Parsing

Instructions for one selector, counted by Callgrind. The first version of the larger grammar passed every operand through four rules, and was a third slower.

| Load | 47954efc | First version | Operands without arithmetic skip its rules, and a tighter lexer | The fast path also joins `x >= a AND x < b`, and takes `IS NULL` |
|---|--:|--:|--:|--:|
| Tidewater | 4,266 | 5,633 | 4,168 | 4,188 |
| `rides` | 4,138 | 5,566 | 3,707 | 3,724 |
| `adverts` | 10,969 | 14,915 | 10,821 | 10,863 |
| `logs` | 10,193 | 12,810 | 10,147 | 9,603 |
| `telemetry` | 12,460 | 16,417 | 12,876 | 12,871 |
| Two random loads | 14,162; 14,316 | 19,099; 19,794 | 14,598; 14,172 | 9,380; 9,989 |

A fuzzer ran 1.3 million inputs through the parser of 47954efc and this one. Whatever the old one accepted gave the same terms, and the same answers on 30 events.
