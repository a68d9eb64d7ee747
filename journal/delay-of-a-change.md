# The delay of a change

**Status: not in the product.** It describes [unreleased-speed-work.patch](../experiments/unreleased-speed-work.patch), and its figures are those of that code. It replaces the common opening of [pace-of-changes.md](pace-of-changes.md).

**Decision.** A batch opens in the round in which its fence passes. Only each connection's checkpoints for changes are spaced, by up to 6 ms. The edge takes confirmations and new changes
together, once a round's confirmations have all come.

## Where a change waited

One run each at 7fbcd3fa, on nine brokers with TLS, on a shared machine. Times are in ms, and all but the last two rows count from the change's arrival at the edge.

| Until it is | Nearly idle: mean | p99 | Tidewater: mean | p99 |
|---|--:|--:|--:|--:|
| Admitted | 0.0 | 0 | 1.9 | 14 |
| Opened | 1.1 | 3 | 10.0 | 29 |
| Confirmed | 1.3 | 3 | 12.7 | 33 |
| Answered | 2.4 | 7 | 16.5 | 41 |
| A fence alone | 1.0 | 2 | 4.3 | 12 |
| From the client's call (p50 for the mean) | 3 | 9 | 23 | 47 |

The protocol needs three round trips in a row: the fence, the confirmation and the log. Each ends by waiting for a round's output, or for a flush. Beyond those, four waits bought nothing.

- **The common opening.** Rounds came every 3.5 ms, so a wait of 8 became 10.5. A change arrived with the confirmation of one opening, and needed 8 to 10 ms to be fenced. So it often just missed the next, and waited as long again.
  What an opening costs is a packet from each client, so the limit belongs to the connection. A change that misses now waits one round.
- **Three timers of 2.5 to 3.5 ms,** for admissions, fences and rounds, each with its own phase. Confirmations come in a wave about 1.5 ms after a round, and then waited for the first timer. Now the last of the wave ends the wait, and the timer
  is up to 4 ms. So there is about one fence and one log entry for each round, which is fewer than before.
- **The journal's linger.** Entries other than events wait up to 2 ms to share the events' next flush, unless flushes have been rare. By arithmetic a nearly idle holder flushes 400 to 500 times a second, which just uses up that allowance.
  A flush of under 4 KiB of events no longer counts against it.
- **The budget of admissions** was for one turn, however long that was. In an overload changes then queued for 0.8 s on average. It now grows with the time since the last turn.

## What it gains

These are runs of 8 s on 32 quiet virtual cores. The right column also has other work on rounds, sockets and the index, and the [longer wait in a burst](unreleased-speed-work.md#sooner-and-for-longer).

| Change p99, in ms | 444463e9 | e7ab18c8 | Target |
|---|---|---|--:|
| Nearly idle | 7.7, 7.4, 7.4 | 5.1, 5.4 | 8 |
| Nine brokers, with one killed | 113, 180, 156 | 86 | |
| Nine brokers | 86, 68, 52 | 74 | 40 |
| Three brokers | 60, 65, 78 | 78 | 50 |

**The last two targets are missed, and are no nearer.** Their p99 lies in the burst, where what was saved here is spent on letting events go first. Without bursts, nine brokers had 34.

The steps were timed apart only on a busy shared machine, in single runs of 6 s on nine brokers. The events' own delay varied so much that these show little more than a direction.

| | Change p50 | p99 | Events' p50 | Worst second | Reads a second | Cores |
|---|--:|--:|--:|--:|--:|--:|
| 7fbcd3fa | 27.6 | 100 | 10.2 | 54 | 123,000 | 11.9 |
| Each connection spaced by 6 ms | 26.1 | 86 | 9.7 | 57 | 122,000 | 11.7 |
| By 2.5 ms | 25.6 | 65 | 10.0 | 36 | 139,000 | 12.1 |
| By 6 ms, with admissions every 1 ms | 22.0 | 53 | 9.0 | 30 | 133,000 | 12.5 |
| **By 6 ms, with admissions at the end of each wave** | 24.1 | 48 | 9.2 | 42 | 126,000 | 11.0 |

In rotation between bursts on three brokers, the median burst's p99 was 113 as chosen, 108 with a spacing of 2.5 ms, 121 with 10 ms, and 101 with admissions every 1 ms. The journal's linger and the budget were not measured by themselves.

**One wrong guess was that an idle edge would not notice a timer of 4 ms.** The nearly idle p99 went to 11 ms. The wait now follows the number of changes that were taken, and a connection that is alone is hardly spaced.

## What was not built

- **A fence that the client's wait has already paid for.** A client holds a change for up to 14 ms, and a fence sent meanwhile would serve. But the edge could know that only from the client's clock, and the promise is kept without clocks.
- **No confirmation for a filter that has matched nothing lately.** That is most changes, but not the slowest hundredth, and every match would have to be recorded.
- **Session tables that wait out a burst.** They take 0.3 cores of the 1.5 that changes cost. Several reviews read a table on the loop, which would then apply all that had waited.

## Routine checkpoints

They used to wait for the common opening. A connection's routine items now wait for its next checkpoint for changes, if it has just had one. By arithmetic Tidewater has 300,000 such items a second, or two for each change.
In a burst they now come about a fifth as often. That was not measured by itself.
