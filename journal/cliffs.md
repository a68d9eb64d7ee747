# Cliffs of unseen loads

**Status: record.** Two of five fresh random loads had fallen seconds behind on a running cluster. This entry has the search for such loads, and what each kind turned out to be.

## Where to look

Sixteen seeds were run on two brokers, with a third of the filters and a quarter of the events, and profiled by part. Everything but the index varied by less than a factor of two. Matching varied
from 0.12 to 0.89 of a core. So the search went on in `index_bench`, at 333,000 filters, which takes 3 s a seed.

*Wrong guess:* that seed 503979 had not finished because loading its filters took too long. That took 12 s. It then ran at half of its rate.

*The earlier figures were too kind.* They were taken with `--warm-up`, after the index had adapted to events. Subscribers come before the feed, so a short run is spent almost wholly under the plan that was
made without any. Under that plan, the deciles of 285 fresh seeds were 0.4, 0.5, 0.6, 0.8, 0.9, 1.1, 1.4, 1.8 and 2.6 µs for an event. Twelve seeds took over 8 µs, and the worst 71.
An event costs two or three times as much in a running edge as there.

Counting visits for each table named the cause of each of the worst 44.

## Exceptions that were not rare

The six worst seeds all spent their time behind the [exceptions of loosened arithmetic](arithmetic.md).

| What was wrong | Now |
|---|---|
| Each end of `a BETWEEN b + 0.000005 AND b + 9` had slack in proportion to its own constant. So the end near zero held only while `b` was under about 2,000 | The tests of a conjunction are loosened together. A band may gain a 32nd of its width, and a threshold a thousandth of its constant |
| An exception within an OR was a term by itself. One event in 250 had a deviation of zero, and was checked against 70,000 filters | It keeps the other tests of its alternative |
| A score had two exceptions, and two spellings that were different dimensions | It has one of each |

| Seed | 720017 | 720140 | 720118 | 720235 | 720228 | 720120 |
|---|--:|--:|--:|--:|--:|--:|
| Visits and checks before | 97, 285 | 3,470, 379 | 3,238, 97 | 2,478, 13 | 4,174, 10 | 99, 121 |
| After | 37, 5 | 134, 5 | 15, 3 | 17, 6 | 9, 5 | 27, 5 |

The first and last were cured by the second change, and the others by the first.

A score's one exception was first written as `deviation / magnitude <= limit`. The events that the planner makes up pass that, so it left such terms outside their gate, and one seed took 14,000 visits.

## Compiling

A random load's selector took 1.2 µs to compile with warm caches, and a quarter of them 2 to 3.6. No function had over a fifth of that. Expressions are now built without the heap, sums in place, and
steps read and written in line. Run side by side on one core, that is 15 to 20% less, with the same output.

Looking ahead for signs that a selector is not plain, to spare lexing it twice, cost as much as it saved.
