# The plan that is made before any event

**Status: stands.** It corrects the guesses of [bit-table.md](bit-table.md).

**Problem.** Filters are loaded before the first event comes, and a backup never sees one. So the first seconds of every run, and of every
failover, are served by a plan that was made from *made-up* events, whose values are drawn from the filters. Moving 200,000 filters afterwards takes
one or two seconds of the edge's thread. On a cluster, `gauges` began with a p99 of 4,850 ms, which fell for six seconds, and the traces `chat` and
`follows` never caught up. `index_bench --blind` showed the same plans. The earlier figures had all been taken after a warm-up.

## What was wrong

Times are µs an event without a warm-up, one run each on a busy machine, so they are good to a factor of 1.5. Counts are exact.

| Load | Filters | What the plan did | The change | µs | Checks an event |
|---|--:|---|---|--:|--:|
| `gauges` | 200,000 | It put `low <= a AND high >= a` in the bit table, whose edges pass a hundredth of such filters | A term of up to four conditions that a box decides is charged for that rounding | 39 to 0.5 | 1,103 to 0.8 |
| `random` 22 | 100,000 | The same for one threshold | The same | 1.1 to 0.3 | 10.6 to 0.2 |
| `follows` | 200,000 | It took nine tenths of the events that pass a term to fail the remainder, which only repeated a list of large integers | [`share_left_by()`](../src/matching/index/share_left.h) guesses from the remainder's form. Such a list of any length now has exact keys | 4.2 to 1.2 | 9.2 to 4.3 |
| `chat` | 200,000 | The same, beside two short negations | The same. A list beside `x IS NULL OR x <> 1` also has one row for each member, not two | 4.2 to 1.9 | |
| `industry-shopping` | 100,000 | It left patterns with several pieces in rows. A made-up text has one piece, and a real one about ten | Checks that follow a piece count up to ten times | 10.7 to 3.4 | 32 to 1.0 |
| `random` 38, 31 | 100,000 | It opened the bit table for loads with dozens of ranges, each of which is a column there | Each of up to 40 ranges adds to the bit table's fixed price | 16.8 to 3.3, 7.5 to 2.0 | |
| `papers` | 200,000 | One OR of 200 pieces was run on every event, at 28 µs. It came while its column was new, when every value seems common | No OR is taken to pass more than 97% | 52 to 16 | |
| `flows` | 333,000 | ORs of over 32 ranges have only their hull as terms, but took the price of short ORs | They are a form of their own, which is rare enough to go to the bit table | Little: few remain in rows | |
| `cars` | 200,000 | Made-up events have just the values that negations refuse. So a filter with `title NOT IN (…)` seemed to pass so few that its OR of makes and models was left out of its rows | For an OR that rules out most events, a negation beside it is taken to pass at least half of the events, and a piece a tenth. The counts of 26 other loads of 50,000 filters hardly changed | 39 to 6.2 | 148 to 13 |

Changes gain more than events do. On `follows` one took 16 µs and takes 6, and on `chat` 7 and 3.

## Wrong guesses

- **That the rounding could be priced for every term,** as a product of guessed shares. A piece has no share before events, so `industry-jobs` went
  to rows and took 33 µs in place of 5.
- **That made-up events pass thresholds about as often as real ones.** That holds for one. With it for all, seed 48 of `random` went from 1.5 µs to 16.
- **That the terms have all of a filter's first OR.** They have only one piece of each length for an attribute, so `papers` left `a AND (b OR c)` in rows, with
  74 checks an event in place of 4.
- **That negations could be doubted beside every OR.** That multiplied rows by ORs that rule out little, which a test of the index's memory caught.
- **That the checks of a plan could be capped by a usual fan-out.** It would have mended `chat` in one line. But it also makes a filter that is only
  checked look cheap, and those take milliseconds. It was not built.
- **That a check could skip the pieces that its patterns repeat.** Where the patterns are too long for a check, the pieces spare two thirds of the runs of the filter.
- **That longer checks would spare `industry-news` its runs of the filter.** They did, and so hid from the planner how slow its rows were: 10.7 µs against 6.

## A second reading

Random filters were compared with a separate evaluator, through real brokers, while a part of them was replaced. They mixed lists of large ids, ids that round to the same float, negated lists, infix patterns, absent attributes and nested alternatives.
Eight seeds gave 5.5 million pairs of a filter and an event, and no wrong answer.

## What is left

- These are guesses, and each was fitted to the load that showed it. Seeds 21 to 60 of `random` were run to find the next ones, and two of those
  still take three times as long without events as with them. `industry-news` takes 4 to 11 µs, by the luck of its sample.
- **`industry-shopping` still takes 11 µs at 200,000 filters until it has seen events.** Its pieces had moved it to the bit table, at 3.6 µs, and the price of its
  many ranges then moved it back. Leaving the first dozen ranges free did not help it, and cost seed 26 of `random` a microsecond.
- **`form-negative-reference` takes 2.6 ms an event until it has been planned again,** as it did before. Nothing says that a reference will often be negative.
- `cars` takes 1.5 µs if no OR is ever left out, against 3.4 after a warm-up. The price of a term may be too high.
- A backup could take the plan, or the sampled events, of the broker whose sessions it holds. That would end the guessing after a failover.
