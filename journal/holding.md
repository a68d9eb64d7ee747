# Holding events on the workers

**Status: not in the product.** It describes [unreleased-speed-work.patch](../experiments/unreleased-speed-work.patch), and its figures are those of that code.

**Decision.** The worker that encodes a connection's frames appends a held event to its session's buffer itself. The loop hears of a session only when it begins to hold and when its buffer grows.

## The problem

An edge that keeps up holds about one delivery in a thousand. The share grows with the square of the time for which changes stay open, since more sessions hold, and each for longer.
With turns of 40 ms and more, seeds 347005, 753856 and 760001 held 5 to 40% of their deliveries. Each was written by a worker, copied to its session by the loop, moved again as that buffer grew, and copied to the connection by the loop.
On 347005, copying of all kinds and `DeliveryWriter` were a fifth of the loops' time. Each held event also had a frame of its own, which repeated the names of its attributes.

| Option | Verdict |
|---|---|
| The shard groups held events by session, and the loop keeps references | Not built. A session gets about one event in a round, so that is still work for each event. One stalled client would keep whole rounds in memory |
| The client holds them | Not built. It changes the protocol, and released clients need the old way beside it |
| **The worker appends to the session's buffer** | Built. A session belongs to one shard. During a round the loop acknowledges only sessions that are not holding, and it waits for the round before it stops any |

Limits are checked at each doubling, and exactly at `hold_bytes`. The buffer goes to the network without a copy. Its events share frames and shapes, unless a `Diversion` has to read them.

It was timed only together with [the next step](falling-behind.md). For each held event the loop made two copies, and now makes none.
