# Sockets as jobs in the workers' pool

**Status: replaced** by [transit-and-shard.md](transit-and-shard.md). It replaced the threads of [io-threads.md](io-threads.md), and step 1 and 4 of [where-the-time-goes.md](where-the-time-goes.md).

## The problem

On nine brokers the I/O threads took 3.1 cores for work that cost the loops 1.1 when it was left with them. Each of 18 threads woke a thousand times a second to look for input,
with a timer, a cold cache and a wake-up of the loop. A publisher's packet waited 1.0 ms for them, against 0.3 on the loop. Yet the loops of heavy loads were full of their peers' bytes,
which left only at 100%, after an average over 25 ms had noticed.

| Tidewater on nine brokers, with [our own TLS records](tls-records.md) | p50, p99, worst second | Cores |
|---|---|--:|
| I/O threads | 9.0, 29, 42 | 13.6 |
| The same, with workers at `SCHED_IDLE` | 8.4, 32, 44 | 12.8 |
| All I/O on the loop | 8.2, 22, 26 | 11.2 |

Times are in ms. Each row here is **one run of 5 or 6 s** on 32 quiet virtual cores, where worst seconds of the same build differ by up to a half.

## The design

The choice is made for each batch, by its estimated cost: 14 µs a write, 6 a read, and 0.7 ns a byte. Under 250 µs the loop does it, or under 1 ms for peers. Otherwise it is a job for the pool, which runs until its sockets
have nothing left to do, and then gives them back. No thread polls, a burst moves the work in its first turn, and there is no average to tune.

The pool is now the one scheduler of everything that leaves the loop: sockets, then live events, then background work. `/metrics` has each class's jobs, wait and time.

- If no worker takes the job within 1 ms, the loop takes it back. So a tenant's slow filters cannot hold up heartbeats or transit.
- Brokers that share a machine each take 1.5 shares of its cores as threads, since they have lost their I/O threads.
- While the loop queues for a core, the pool's size is divided by the square of the [slowdown](linger.md#following-the-wait-for-a-processor). The kernel shares cores equally, but only the loop is serial.
- Output for peers no longer lingers in the runtime. Entries, relays and turns already have.

## Measurements

These have OpenSSL, and a threshold that then was 600 µs at about half the present estimates.

| | p50, p99, worst second | Cores |
|---|---|--:|
| Nine brokers, I/O threads (half an hour earlier) | 10.8, 44, 58 | 15.9 |
| Jobs, with a quarter of the threshold while the loop is 85% busy | 11.0, 40, 49 | 14.0 |
| Jobs, with one threshold | 11.3, 31, 36 | 13.1 |
| And no linger for peers, and slices of 0.5 ms for workers (not kept) | 10.2, 28, 36 | 13.0 |
| `payments` on six, I/O threads (earlier) | 10.0, 49, 59 | 12.6 |
| Jobs, 5 threads | 10.0, 47, 57 | 12.6 |
| 10 threads | 11.3, 60, 82 | 13.9 |
| 10 threads, and nearly every batch a job | 10.5, 27, 32 | 13.3 |

With 30,000 connections, 10 threads starved the loops: the p99 was 590 and 786. On a machine that was also compiling, the limit by slowdown took it from 410 to 258.

## Thirteen switches at once

Single runs cannot show a tenth. So a trial build had a threefold burst in every second, and turned each switch on in half of 32 seconds, in an orthogonal design. Three switches that did nothing show the noise:
up to 3% on nine brokers, and 8% on `payments`. The figures are the effects on each second's latency, in percent.

| Switch | Nine: p99, p50 | `payments`: p99, p50 | |
|---|--:|--:|---|
| Peers' I/O stays on the loop up to 1.5 ms | -19, -2 | -7, -2 | Adopted, at 1 ms |
| Clients' likewise | -10, 0 | +4, +16 | |
| Rounds do not wait twice as long in a burst | +2, -4 | +1, -3 | Adopted |
| Nor do entries | -7, 0 | +1, -3 | |
| Rounds 0.7 times as far apart | -3, -3 | +1, -5 | Adopted only where a broker has over 8 threads, which was not timed |
| The last idle worker polls for 250 µs | +26, +12 | +9, +1 | |
| Workers at nice 5 | +6, 0 | +6, -1 | |
| Workers with slices of 0.4 ms | +10, +1 | -1, 0 | |
| The loop wakes three workers, not one | -7, +3 | -2, 0 | |
| No limit on the pool by slowdown | -4, 0 | +1, -1 | |
| Publishers do not space their packets | -1, -2 | -5, 0 | |
| Turns 1.7 times as far apart | +5, +6 | +3, +6 | |
| Flushes 1.25 ms apart | -5, -2 | +2, +2 | |

So scheduling has little left to give: whatever adds processor time in a burst loses. With every switch off, one run of 30,000 connections had a p99 of 246, and one nearly idle had a p50 of 1.4 and changes of 8.4.

## Wrong guesses

- **That the kernel puts woken threads on busy cores while others idle.** In a small test a woken thread started after 45 µs, pinned or not, and never on its waker's core. In a trace of nine brokers
  it happened only with over 23 of 32 cores busy, which on 16 real ones leaves little to gain.
- **That a job should end after 20 ms.** Only a turn starts the next, so with turns of 160 ms the sockets had an eighth of the time. On a machine short of cores, 30,000 clients twice fell into reconnecting
  without end, with output 3 s late. That cause was inferred from the code. A job now lasts up to 32 turns. One run since then finished, on a still busier machine, with output 0.7 s late and a p99 of 7 s.
- **That a busy loop is a full one.** A loop of nine brokers is 80 to 90% busy when calm, because it takes as many turns as it has time for. Offloading by that share cost a core.
- **That the client's table of highest numbers was worth avoiding.** Half of `Inbox::read`'s samples fall on its prefetches. Three variants ran in one process, each for a third of the connections:
  as it is 0.15 cores, with the prefetches together 0.13, and with no table at all about 0.10. Nothing was changed.

## The loop's own budgets

About a dozen constants still bound the slices of long tasks on the loop, each in its own unit. They were left. None is a pacing rule, [no sliced task stands out in long turns](where-the-time-goes.md#wrong-guesses),
and one table of them would need an estimate of time for each unit. That was reasoned, not built.
