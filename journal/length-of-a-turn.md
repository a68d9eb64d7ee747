# What the worst second is made of: the length of the shard's turn

**Status: stands.** It replaces the rising share of [changes-in-spare-time.md](changes-in-spare-time.md), and the threshold for workers in [rounds-to-completion.md](rounds-to-completion.md).

## The problem

Since rounds and changes have shared one thread, three brokers had a worst second of 72 to 104 ms and a change's p99 of 295 to 573. It was known that the thread was full in bursts, but not with what.

## The tool

[A patch](../experiments/turn-probe.patch) adds up each thread's time by what it is doing, and each wait of an event, in bins of 20 ms. It brings the long burst every 2 s in place of every 5, and changes the
variant with each burst. So the variants of one run share the host's mood, which is otherwise larger than their differences. The runs were at full size on 32 virtual cores of which the host withheld under half of one.
*Burst* below is the p99 of each second that has one, and *change* is the mean at the broker, when calm and at the end of a burst. Times are in ms.

## What it showed

**An event waits for about two of the shard's turns, and a change for about seven.** A turn is meant to take 3 ms. In a burst it took 7 to 8 on nine brokers, 15 on `logs` and 21 on three. On a slower host,
three brokers had turns of 55 ms even when calm, and never caught up.

| Percent of the shard's time, calm and in a burst | Nine | Three |
|---|--:|--:|
| Asleep | 25, 0 | 0, 0 |
| Rounds, of which waiting for workers | 20 (2), 34 (8) | 24 (7), 31 (12) |
| Reading and writing sockets, and waiting for that | 24, 9 | 26, 5 |
| Waiting for the lock | 6, 12 | 7, 9 |
| The steps of changes | About 15, 30 | About 25, 45 |

A turn's length is its fixed costs over the share of time that the rest leaves, so it grows without limit as the thread fills. Changes that were behind got half of the *last* turn's length after only 20 ms.
That added a half to the share which events take anyway, and a long turn earned a longer one.

## What changed, and what each part gains

These runs also had the first two parts of [changes-beside-rounds.md](changes-beside-rounds.md), on both sides of each comparison. That entry has the figures of the product as it is.

| Part | Gain |
|---|---|
| **Beyond their fifth, changes may hold a round up by a duration, not by a share:** a thirty-second of the time for which they have been behind, up to half of all time | With a fixed limit of 2 ms, three brokers had turns of 12 in place of 21 to 24, bursts of 39 and 44 in place of 49 to 59, and changes at 112 in place of 130. That limit starved them on a slower host, so it grows |
| **The fence and the groups' entries leave before the round,** not after it and the spare time | On nine, calm changes went from 29 to 25 |
| **A thread spins for up to 0.2 ms** for the lock or for a worker, unless processors are short. Waking took longer than the waits themselves | On three, in two runs, calm turns went from 5.6 and 5.7 to 4.9, and calm changes from 43 and 40 to 37 and 33. Nothing on nine. It costs 0.2 to 0.4 cores |
| **A woken worker preempts nobody** (`SCHED_BATCH`). It used to interrupt the thread that woke it, or another broker's worker in the middle of a slice | On three, bursts went from 44 and 47 to 39 and 42. Within the noise on nine and on `logs` |
| **Workers match only from 1.4 ms,** not 0.7 | 1.1 cores on `rides`, and up to 0.3 on nine |

## The whole, on the usual load

Three alternating pairs of 4434ec24 and dc47574e, which has other changes too.

| Brokers | Worst second, before; after | Change p99, before; after | Cores |
|---|---|---|---|
| Three | 92, 78, 55; 50, 48, 46 | 377, 377, 233; 410, 287, 279 | From 7.1 to 7.6 |
| Nine | 58, 41, 40; 45, 49, 37 | | |

So events on three brokers are about as quick again as before rounds and changes shared a thread, and **changes are not.** Nine show no clear gain. The target of 25 ms is missed on both.

## What gained nothing

| Trial | Result |
|---|---|
| Changes that rise four times as fast | On three, bursts of 52 to 60 against 36 to 48, and the changes were no quicker |
| Waking three workers at once | The same |
| No cap on the pool when processors are short; a cap of 6 of 15 on three, or 2 of 4 on nine | The same. So the pool is not short of threads |
| Letting go of the lock between all steps | Transit's waits fell by a third, and no latency did |
| A worker for each 0.5 ms of sockets' work, and more encoders | Calm turns on three were up to a fifth shorter, for 0.5 to 0.7 cores. Nine got worse |
| Rounds 5 ms apart on nine | 1.1 cores fewer, and 2 ms more for a calm second's p99 |
| Workers at a lower priority | Bursts of 29 to 33 on nine and 40 to 54 on three. Not kept, since another program could then hold a round up for long |
| An eighth for changes in place of a fifth, rising half as fast | Bursts of 30 to 32 on nine, and changes at 58. Not kept, since the fifth is what keeps them moving in an overload |

## Wrong guesses

- **That a burst's round gets little from the pool because workers are slow to wake.** On three it gets five times one thread. The waits are for single slices and encoders that were interrupted or are larger.
- **That nine brokers' bursts are the shard's alone.** Brokers and generator then use about 29 of the 32 virtual cores, and every thread waits for one for a quarter of its time.
  An event spends 5 ms being published, 4 in the mailbox and 4 until it is written, and no one of those would bring 25.
