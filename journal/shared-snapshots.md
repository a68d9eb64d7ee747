# Snapshots share one pass over the last values

**Status: stands.** It follows [last-values.md](last-values.md).

**Decision.** A filter that would read much of a stream's last values joins a pass that goes round them for all such filters, which it keeps in an `Index`.
A filter that names its keys still looks them up by itself.

## The problem

Each filter that named no key read the whole table, at 0.1 core-seconds for 500,000 keys. A thousand screens that opened together took 116 core-seconds at the streams' primaries.
They also took turns, so none finished in the first 20 s.

## How it works

- A snapshot joins wherever the pass has got to, and is done when the pass comes round to there again. So none waits for a pass to begin, and the cost is one pass for all that overlap.
- Snapshots have different offsets. A key that has changed since the oldest of them is matched once for each of its versions that somebody needs, and a match counts only for those whose offset that version covers.
- The pass waits for a snapshot whose edge has not taken its rows. If most are like that, all wait, since the edges are then the limit. A minority is waited for 200 ms in all, and then goes on in a pass of its own.
- A snapshot whose filters cost more than the reading gains little from sharing, and would slow the rest. It too gets a pass of its own. Passes take turns, as snapshots did.
- A filter joins only if it would otherwise read an eighth of the stream's values. So a small table with another key does not make every lookup in a large one wait for a pass.

## Figures

`bench/load/overload snapshots`: nine brokers with TLS, 500,000 keys, and 1,000 sessions that each get 100 rows. Every row is checked.

| | Core-seconds | Until the last has its rows, s |
|---|--:|--:|
| A scan for each, in an earlier trial of that size | 116 | |
| Shared | 1.3 | 0.9 |

## Options not taken

| | Why not |
|---|---|
| Gather snapshots for a moment, and start a pass for each lot | Each would wait for up to a whole pass, and several passes would overlap |
| Run the pass on the workers | The table changes with every entry, so they would need a copy or a lock. One pass is now a tenth of a second for each stream, in slices of a quarter of a millisecond |
| Let a snapshot without room drop out and wait for the next lap | A snapshot of everything would get four pages in each lap |
| Index the values by other attributes | It would cost on every event, for something that is rare |

## What is left

An edge runs 32 snapshots of one tenant at a time. So a thousand at one edge take 32 laps, where over nine edges they take four.
