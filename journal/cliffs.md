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

## Loads that are not drawn

The shapes `spreads`, `screens` and `options`, and the scenarios with one large client, were written for this search. Six brokers on the busy machine, 4 s, one run each, in ms:

| Load | p99 | Publish p99 |
|---|--:|--:|
| `screens` | 84 | 24 |
| `payments` with a large firm; a large session; firms that remake their filters | 58; 43; 58 | 25; 26; 40 |
| `options` with a large publisher | 113 | 102 |

Only the last has a limit of its own: its stream's primary was the busiest thread of all. With a hot symbol, `spreads` and `options` were run only at a quarter of the rate, and cost no more than others.

## On the quiet machine

The busy machine had flattered these loads. With [the planner by forms](index-by-forms.md), seed 805251 had a p99 of 213 ms there. These are at `25857005`, for 6 s, once each, and the last four seeds were fresh:

| Seed | p99, ms | Brokers' and generator's cores | Why |
|---|--:|---|---|
| 805251 | 2,294 | 21.4, 3.2 | Searching trees of seven weak thresholds |
| 503979 | 11,010 | 18.1, 3.1 | Nested ORs. A change takes the index 10 µs or more, during which that edge cannot match |
| 760001 | 14,156 | 18.6, 5.9 | An overload that fed itself, as below |
| 760002 | 2,425 | 17.9, 6.6 | Deliveries of 4.3 GB a second, from three publishers. The index is a fifth of the brokers' time |
| 760003 | 238 | 19.2, 4.9 | |
| 760004 | 7,733 | 18.9, 3.4 | 13 lookups and 110 visits for an event |

## An overload that feeds itself

Seed 760001 has no modifies, so every match of a changing filter makes its session hold its events. Once the edge is behind, changes stay open longer and more sessions hold. Held events are copied on the loop into fresh memory,
and turns grew to between 200 and 450 ms. A broker left out every other heartbeat, so two such turns made its clients take it for silent. They came back, and were replayed at a third of the live rate.

*Wrong guess:* that sessions had overflowed, or that a turn's budget for matching had run out. No such notice was logged. The generator now says why it lost a broker.

A broker whose turn is late now leaves out no heartbeat. A third of the replay's time went on asking whose each candidate was, before its check. That keeps one tenant from paying for another's filters, so it is skipped while
there is only one tenant and its events are cheap to match. Neither change was measured by itself. With the machine five times oversubscribed, clients still left one broker.

## Where it stands

The quiet machine again, at `dec061cd`, which also has later work on the index, rounds and sockets. Each is one run of 6 s, and the last three seeds were fresh.

| Seed | 805251 | 760001 | 760002 | 770001 | 770002 | 770003 |
|---|--:|--:|--:|--:|--:|--:|
| p50, ms | 31 | 319 | 197 | 31 | 9.7 | 16 |
| p99, ms | 156 | 9,175 | 1,835 | 109 | 21.5 | 104 |

Seed 770002 met all its targets. **Seed 760001 is not cured.** Its p99 is 29 times its median, so some sessions are probably still replayed, but that run's logs were not kept.
It and 760002 deliver 3.6 and 4.3 GB a second, which is more than this machine carries with TLS.
