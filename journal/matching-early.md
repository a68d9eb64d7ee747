# Matching while a round lingers

**Status: replaced** by [rounds-to-completion.md](rounds-to-completion.md).

**Decision.** An edge hands events to the workers whenever 0.3 ms of matching has arrived. When the round is due, only its last events and its encoding are left.

## The problem

Tidewater on three brokers had a worst second of 55 to 92 ms on ten cores, and its workers ran for a third of a burst. The plan was to overlap rounds. A trace of every round (`experiments/round-timeline.patch`)
then showed that **the period was set by lingering, and not by the work**: 4 to 6 ms when calm and 6 in a burst. Events waited for most of that with idle workers, and then ten workers woke at once for 0.2 ms each.

## The options

| Option | Verdict |
|---|---|
| Less lingering | `linger=60us` took p99 from 48 to 65 on three brokers, and from 49 to 65 on `payments` (*quiet*). The loops were then 93% busy |
| Several rounds in flight | A session begins to hold its events in nearly every connection and round of a burst, and each later round must know. While the period is the linger, it gains no more than the last row. Not built |
| Matching ahead against the index alone, even while the loop opens changes | It would also use the gap between rounds. But the update of the index fills most of that gap anyway. Not built |
| **The round's own slices start early** | Built |

Early slices freeze the `FilterTable` as a round does, but move no offsets. So whoever needs to change a session meanwhile discards them, and the round matches everything again when it is due. That happens at most once
for a round, and no tenant is charged for what is discarded. `tests/model/rounds.pml` has the rule. A job of the `Workers` can now be open, and take more parts, so the shards still follow the last slice without the loop.

## What it gains

Medians of the trace, in ms, from one run each of 8 s on a machine where compilers also ran.

| | Three brokers before | After | `rides` before | After |
|---|--:|--:|--:|--:|
| From due to written, calm | 1.5 | 0.8 | 1.2 | 0.8 |
| The same in a burst | 4.8 | 2.7 | 4.5 | 3.2 |
| The time of all a calm round's slices | 4.2 | 2.8 | 2.2 | 1.6 |
| The same for 1,000 events of a burst | 1.3 | 1.0 | 0.9 | 0.7 |

The saving of processor time was not expected. The pool wakes the thread that slept last, so one worker with a warm cache probably does what ten cold ones did.

Three smaller steps were not timed apart. Changes are answered while the workers end a round. A turn that reads much starts slices before it has read all. And a round that ends while changes are being admitted
is written in the same turn.

The update of the index now usually ends after the round is written, and so just after the openings. Changes then waited for one more round. So an update promises to add the small filters at the head of its queue, and their
changes open at once (`tests/model/index_updates.pml`).

These are *quiet* runs of 8 s, one each. The second of each pair has those four steps, but also a quicker index, more workers, and sockets on the pool, so it does not show their gain alone.

| ms | Three brokers | `gauges` | `payments` | `rides` |
|---|---|---|---|---|
| p99 of a round with its wait | 29 to 14 | 29 to 12 | 20 to 12 | 29 to 10 |
| Mean time until a change is opened | 15.5 to 13.0 | 12.9 to 10.0 | 13.3 to 10.9 | 13.0 to 9.2 |
| p99 of delivery | 48 to 28 | 46 to 24 | 49 to 28 | 48 to 21 |
| Its worst second | 57 to 35 | 55 to 28 | 62 to 32 | 58 to 26 |

A round then ends 0.9 to 1.6 ms after it is due, on average, and the linger is the rest.

## Wrong guesses

- **That the rounds were most of the worst second.** On a *quiet* machine, after this change, a round with its wait had a p99 of 20 to 29 ms where delivery had 46 to 49. The loops were 75 to 80% busy at the mean rate.
- **That four workers are enough for five cores.** They cannot match during the update of the index or the encoding. With eight, the round's p99 on `rides` fell from 29 to 20, and the worst second from 58 to 49 (*quiet*, one run each).
