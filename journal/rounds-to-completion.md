# A round runs to its end on the edge's thread

**Status: stands.** It replaces [matching-early.md](matching-early.md), the jobs of [rounds.md](rounds.md), and the measuring of output in [cost-of-a-delivery.md](cost-of-a-delivery.md).

**Decision.** A round is one call. The edge's thread matches a group of events and appends its deliveries to their connections' buffers at once. Workers are woken only for over 0.7 ms of matching,
which they take by event ahead of the encoding, or for over 1 ms of encoding, which they share by connection.

## The problem

Every round over 0.1 ms was a job on the pool, and the loop went on meanwhile. That cost two wake-ups and cold caches for each round, and it shaped the whole edge. The filter table was frozen
during a round, the index was updated by a job of its own with tickets, events were matched early and sometimes again, and whatever touched a session had to ask for a gap between rounds.
On nine brokers a round has about 0.5 ms of matching, so the overlap bought little.

## What changed, and what each part gains

| Part | Gain by itself |
|---|---|
| Nothing overlaps a round | 740 lines fewer, tests included. Changes become plain calls, which [their spare time](changes-in-spare-time.md) needs. **Alone it is slower** on heavy loads: see below |
| One pass. Each connection has a growing buffer, so no output is measured beforehand | Little time. Encoding is about 30 ns a delivery either way, and a connection's first delivery in a round costs about 0.15 µs more, beside a write of 15 µs |
| Workers match ahead of one encoder, with no barrier between the stages | A round of 7,500 events at one of three edges, on four threads, took 289 ns an event against 384 (`delivery_bench`, one run each on a busy machine) |
| A round's batches are chosen when it starts, by what recent events cost | A round used to take at least 2 MB. At 60 µs an event that overran its time, so every session fell behind and the events were matched again. Now only a single batch can overrun |
| A slice is never smaller than its group's fixed cost is worth | With 200,000 filters in the bit table an event costs 95 µs in a group of 16, 30 in one of 64, and 5.5 in one of 512 |

With a single thread for the whole broker, `shape-rides` on six brokers had a worst second of 65, 70 and 76 ms, against 25, 48 and 125 before (the last on a disturbed host). `shape-logs` had 80 to 96 against 39, 72 and 152.
So this needs [transit on a thread of its own](transit-and-shard.md).

## On two threads, and where the shard's time goes

Full size for 6 s on 32 quiet cores, with [a patch](../experiments/overlapped-index-updates.patch) that times each part of the shard's turn, and has the variants below. Times are in ms, and each figure is one run.

| Load | Variant | Worst second | Change p99 | Cores |
|---|---|---|---|---|
| Three brokers | As built | 63, 53, 60 | 311, 246, 242 | 7.1, 7.1, 6.7 |
| | A worker updates the index between two rounds | 58, 47, and one run that did not finish | 152, 152 | 7.5, 7.5 |
| `rides` on six | As built | 58, 53, 46 | 143, 139, 121 | 10.3, 10.3, 10.0 |
| | A worker updates the index | 41, 39, 43 | 111, 109, 111 | 10.0, 9.3, 10.4 |
| | Workers only from 2 ms of matching, in slices of 0.6 ms, and 3 ms of encoding | 43 | 123 | 8.7 |
| | Workers from 0.4 ms, in slices of 0.15 ms | 46 | 121 | 9.6 |
| | The shard spins for 0.2 ms before it sleeps for a worker | 49 | 127 | 9.7 |
| Nine brokers | As built | 36 | 98 | 11.8 |
| | A worker updates the index | 40 | 96 | 11.2 |
| | Workers only from 2 ms of matching | 32 | 90 | 10.9 |
| | The shard spins | 27 | 78 | 11.1 |
| `logs` | As built; a worker updates the index | 184; 147 | 492; 295 | 14.5; 13.7 |
| `payments`; `telemetry`; `adverts` | As built | 58; 113; 225 | 147; 225; 524 | 11.0; 14.6; 15.9 |

So the heavy shapes are slower than they were, and the target of 25 ms is missed everywhere.

- **The pool gives a burst little.** A round of 8,000 events of `rides` has 5.6 ms of matching and 1.2 of encoding, and takes 2.9 ms on eight threads, whether in 8 slices or 32. Why was not traced.
  The machine may be full in a burst, or the pool's cap for a slowed broker may apply.
- **It is woken too soon.** With the higher thresholds a calm round of `rides` takes 1.1 ms alone, against 0.9 with help, and about a core is saved. That is one run on each load, so the thresholds have not been changed.
- **Taking the index's updates off the pool was wrong where the shard is full.** They are 15% of its time. The trial is not fit to keep: it charges no tenant for overruns, ignores separated tenants, and its run that did not finish was not traced.

## Options not taken

| | Why not |
|---|---|
| A round that can stop in the middle of a batch, and go on in a later turn | No overrun would ever drop events. But no change, checkpoint or new session may be handled in the middle of an entry, so the edge would again have a state in which most calls are forbidden |
| Writing straight into the network's buffers | Those are guarded by the broker's lock, which a round does not hold. A round's buffers are handed over without a copy if they are large |
| A buffer that each connection keeps | 30,000 connections would each keep their largest round. Buffers are allocated for each round, at the size that the last one needed |
| Dividing a round's bytes exactly between connections | That needs the measuring pass. An encoder now writes freely up to its limit, and then divides as much again between those that have taken little |

## Wrong guesses and faults

- **That each encoder could have an equal part of the round's bytes.** A replay of one large entry to one connection was then cut short, began again at the entry's start, and was cut short again for ever.
  The simulator found it, in about one seed of 400. The parts now follow the deliveries, and a lone connection has all.
- **That the cost of an event could be measured alone.** With a fixed cost for each group, small slices make events look dear, which makes the slices smaller still. The fixed part is now estimated
  from the count of bit programs, on the high side.
- **That an average over 256 events follows the load.** Fifty events of 60 µs moved it only to 10 µs, and the next round overran. A round now counts by its work too.
