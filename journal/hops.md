# Where an event waits

**Status: stands.** After each stage of an event's path had been timed, batching intervals were shortened and made to grow
with contention for the processor, and matching stayed on one thread. [capacity.md](capacity.md) shows that this one thread
limits heavier loads.

**Decisions.** Changes make half as many packets. Rests are short, and grow smoothly with how much a broker has to queue for a
processor. A primary and its backup wake for each other. A relay's writes go to a thread. A snapshot is written in parts.
The edge stays on one thread.

## The problem

The worst second was 40 to 98 ms, the profile was flat, and [tuning by the final figure](bursts.md) had stopped paying, because the
machine's noise is as large as most effects. So we timed one event in 256 at every stage (`experiments/time-each-hop.patch`). A
stage's median moves with the change that was made, and much less with the host. Every run is in `bench/results/hops.txt`.

What each stage adds to the median event of a 3x burst, in ms, in single runs on a quiet host:

| | Sent | Read by the primary | Committed | Read by a relay | Handed out | Read by an edge | Matched | With the client | In all | p96 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 80 brokers, before | 0.6 | 1.7 | 4.9 | 2.3 | 2.5 | 3.0 | 3.5 | 1.5 | 20.0 | 31.5 |
| The same with no changes | 0.6 | 1.2 | 3.3 | 1.2 | 1.6 | 1.5 | 2.3 | 0.9 | 12.6 | 18.3 |
| **80 brokers, after** | 0.6 | 1.4 | 2.2 | 1.8 | 2.2 | 3.0 | 2.5 | 1.8 | 15.5 | 24.6 |
| 9 brokers, before | 0.6 | 1.4 | 7.4 | 2.4 | 0.7 | 2.2 | 3.3 | 3.5 | 21.5 | 32.1 |
| **9 brokers, after** | 0.6 | 0.9 | 4.4 | 1.7 | 0.3 | 1.3 | 1.7 | 2.7 | 13.6 | 19.9 |

It showed three things. Without changes the target was met, so their packets were costing every stage. Committing was the longest
stage, and that was turns, not the disk. And 9 brokers had a worst second of 115 to 156 ms that was no burst at all.

## Options

Worst second and change p99 in ms, from single runs in one sitting for each row.

| Option | Worst second | Change p99 | |
|---|---|---|---|
| Write a snapshot's parts as they are made | First second: 20-156 to 13-24 | | **Kept.** It was gathered in parts, but then copied, hashed and copied again in one turn of 10 to 50 ms |
| A client's changes wait 6 ms, not 1.5, and so leave with its confirmation | 37 to 31 | 100 to 84 | **Kept** |
| Fence on every other beat, and log only in a beat | 31 to 27 | 84 to 78 | **Kept.** Every step of a change follows the fence's rhythm |
| 9 brokers: beats of 2 ms that do not lengthen under strain | 32 to 27 | 100 to 164 | **Kept**, for 0.7 of a core. A long beat holds up the three hops that share its thread |
| A courier for a relay's writes | 24, beside 29 to 49 | | **Kept.** Its loop is 52% busy in a burst, not 56 to 74 |
| Early turns: a rest ends when the disk or the partner answers | 22, beside 29 to 49 | | **Kept** while a loop works under 40% of the time. Committing takes a millisecond less. On 9 brokers it cost 1.4 cores and the tail was worse |
| Put changes off only when the broker's own thread is full, not when it queues | 26 to 34, beside 26 | 66 to 70, beside 78 | **Kept**, for the changes' sake. Six later pairs leaned the other way on events, within the noise |
| Passing events leave before the edge's beat | No difference seen | | **Kept.** The median on 9 brokers fell by 1.5 ms in all three pairs |
| Matching and dispatch on a second thread | 32 to 42 | 100 | Lost; see below |
| Events stay first for 15 ms after the strain ends | 21 to 24 | 143 to 168 | Lost |
| Nothing is ever put off, 9 brokers | 24 to 35 | 119 to 64 | Lost. `events_first=0s` is there for those who prefer it |
| Turns of 0.4 ms everywhere, 80 brokers | 36 to 61 | | Lost: 2.8 more cores |
| Deliver without waiting for a disk | 36 to 42 | | No gain, so [the promise](delivery-and-the-disk.md) costs nothing at the tail |
| Four lanes | 28 to 30 on a quiet host | | Not taken. The busiest broker does 15% less, and all of them 4% more. It won more often than not on a disturbed host |

Rests are now `1 + 2c` times their setting, where `c` goes from 0 to 1 as a broker comes to spend 4% of its time queueing, and up to half
as long again in a surge. One value replaced two flags. A broker with a processor to itself beats twice as often as it did.

## What only a longer run showed

All those runs were 25 s or less. In runs of 60 s on 9 brokers the bursts were at 17 to 20 ms, and yet the worst seconds were 31 to 53, at odd
moments from the 17th second on. No turn was long. The time was all in committing, on every broker at once, so it was the disk; and its counters
showed 100 to 350 MB being discarded in each such tenth of a second. A snapshot frees some 25 segments together, and all but six were deleted
there and then. Now up to 64 are kept to be written over, and those that are not go one at a time. On another machine the worst second fell from
46 ms to 20, in one run each. The folder stays at its greatest size instead of rising and falling.

## Wrong guesses

- **That a second thread for matching was the next big step.** We had written so twice. It was built (`experiments/deputy-thread.patch`):
  the loop hands over a beat's events, and carries on with streams and relays. Deliveries left the loop, 30% of its time, and it stayed
  82% busy. It no longer felt strained, so it no longer put changes off; and they seemed dearer, probably because the index and the
  sessions now moved between two processors' caches. Each hand-over also waits for a turn. A split that could work would move the
  whole edge, changes and all, which is what running more brokers does.
- **That fewer packets for changes would make them slower.** They got faster, since the machine had room.
- **That the first second's stall was new memory.** It had [been that before](memory.md). Here new memory was only what the snapshot was copied into.
- **That relays' beats should be put in step.** By the stages' figures it would save about 1.5 ms at the tail, so it was not built.

## What is left

No stage dominates now. In [three runs of 60 s](measurements-on-one-machine.md#the-main-job), the worst second was 22 to 24 ms on 9 brokers, and 27, 50 and 72 on
80, in step with the processor time that the host withheld. On 80 brokers a relay is the first thread to fill, and on 9 every broker's is
over 80% full in a burst, so there is little room: a host that was a tenth slower gave 22 to 70 ms at either size. A p99 of 10 needs fewer
stages, not quicker ones. Changes still miss their target of 25 ms, because in a burst they wait for the events.
