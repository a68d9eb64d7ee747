# Changes take the time that events leave

**Status: partly replaced.** [length-of-a-turn.md](length-of-a-turn.md) replaces the rising share. It replaces [events-first.md](events-first.md) and [changes-on-workers.md](changes-on-workers.md).

**Decision.** An edge compiles and indexes changes on its own thread, after a round's writes and until the next round is due. If rounds leave no time, changes still get a fifth,
which rises to half over 20 ms while they stay behind.
Tenants take turns. Only a selector of over 4 KiB is compiled by a worker.

## The problem

Without changes, Tidewater on nine brokers had a worst second of 18 ms. With them it had 35 to 51. Five rules decided when a change was worked on, and none knew how much time there was:
a linger before intake, a pacer that guessed from the lateness of events, a budget of filters for each turn, jobs for compiling, and a detector of bursts that put off removals.

## The options

| Option | Verdict |
|---|---|
| Short turns, each with a few changes | A turn costs about 76 µs, which is a dozen changes. Not built |
| A fifth of the time that the last round took | It leaves out reading, writing and the waits for workers. Not built |
| **A share of the time that has passed,** against which every step of a change counts | It needs no account of where the rest went, and it works by the simulator's clock too |
| Compiling on workers, as before | It is 0.95 µs of a change's 12, and the jobs cost a copy, a wake-up and one more visit to each session. Deleted, except for long selectors |

**Sessions taking turns is not enough.** The old budget was larger than what one tenant may take in a turn, so a storm's sessions were all set aside in one turn, and others passed them. A turn may now have
less time than that limit. A tenant with a thousand sessions would then be a thousand places ahead. So tenants take turns (`FairQueue`), which also protects tenants from one that has no quota of time.

## The rules as built

- A pass takes up to 32 sessions and 96 changes, or 250 µs of work.
- Old filters leave the index in the time that remains. Once they are a sixteenth of it by their estimated work, they get as much time as matching took.
- An index that is adapting gets one slice after every round, however short time is, since that may be why it is short.

## Measurements

Tidewater at full size, with TLS, for 8 s on 32 quiet virtual cores. Brokers have two threads. Each figure is one run, and times are in ms. The first rows are from [transit-and-shard.md](transit-and-shard.md).

| Brokers | Share, and time between openings | Events' p99 | Changes' p99 |
|---|---|--:|--:|
| Nine | 692bf544 | 28-35 | 70-94 |
| | A fifth, 8 ms | 23 | 102 |
| | Up to half, 8 ms | 27, 29 | 96, 102 |
| | **Up to half, 4 ms** | 26, 30 | 90, 102 |
| Three | 692bf544 | 40-43 | 106-113 |
| | A fifth, 8 ms | 39, 39 | 2,425, 3,670 |
| | Up to 35%, 8 ms | 46 | 573 |
| | Up to half, 8 ms | 66, 65 | 410, 344 |
| | **Up to half, 4 ms** | 48 | 279 |
| | Up to 70%, 8 ms | 86 | 360 |

**The target of 50 ms is missed, and three brokers are slower than before.** Their edge's thread is full in bursts, so no division of its time can help: compiling and indexing used to run on workers.
On nine brokers a change at the median is admitted after 2 ms, opened after 19, confirmed after 22 and answered after 31. So the fence and the log are what it waits for. On an idle cluster its p99 is 6.4 ms.

## Wrong guesses

- **That the thread's own clock could measure spare time.** It stands still while the thread waits for workers, so a round always seemed to be far off. The worst second on nine brokers rose from 39-46 ms to 51-65.
- **That a fifth would be enough.** Rounds fill whatever time they have with more and smaller writes, so a busy edge never has time to spare.

## What a change costs

About 11.7 µs over three copies, on a busy machine, where it was 12.1. The prototype's 7.5 was not reached. The index takes 3.5, the six steps 2.0, the session tables 1.5, allocation 1.4, the table of filters 1.0,
parsing 1.0, checkpoints 0.7 and the warm index 0.6. The profile ruled out three ideas, which were not built:

| Idea | Why not |
|---|---|
| Stored selectors in slots | They take 0.2 µs a copy, mostly in cache misses that slots would have too |
| One record of progress for a connection | All routine progress takes 0.16 cores. At best half would go, for a new stored format |
| One receipt for a packet | A packet has 3.4 answers from up to four groups, and released clients expect a receipt on each channel. Keeping the cipher's keyed state cut a token from 4.7 µs to 1.3 |
