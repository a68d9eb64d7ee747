# A relay's jobs

**Decision.** A relay leaves indexing, matching and encoding to the workers when they would take over 200 µs, one job at a time, and does not wait for them (`Relay::work`).

## The problem

The loop applied every update itself, and helped with matching until it was done. So a relay's sockets, updates and matching added up on one thread, which [was full](time-on-80-machines.md) while three cores idled.
With [blocks](lanes-and-blocks.md), most relays also share their broker with an edge, which waited meanwhile.

## How it works

- A job has the index and the relay's own summary to itself. The relay queues batches and defers its children's frames until it ends, so there is no lock, and no second copy of the index.
- Jobs of entries and jobs of events take turns. One of entries has 16 KiB, which is about a millisecond. The rule by which entries gave way to events for 300 ms remains only where the work is done in place.
- A job of entries takes the first frames of each child, and the fences among them are handled when it has ended. A fence may thus follow later entries, just as if the network had delayed it, so `fence.pml` covers that.
- A slice of events now spans batches, up to the most that the index takes at once. A lane has three streams or more, and each of their batches used to be matched by itself.

Tidewater's jobs on 80 brokers are too small to be handed over, except in a burst. The simulator hands over every one.

## A backlog makes larger jobs

A job was at most 384 KiB of events, which is two slices if they have 500 bytes each. On a busy host the two wake-ups around it took longer than its work, so a relay that had fallen behind used about one core of its four.
A job now takes half of the backlog, up to four times as much, and a job of entries a quarter of theirs, up to 128 KiB.

Two pairs of runs on [80 machines](relays-on-80-machines.md) compare it with the build before. The worst relay's events waited a mean of 58 ms against 146, and 659 against 2,232. But p99 was 344 against 451 ms in the first pair, and 14.4 against 7.2 s
in the second, where [needless flooding](pauses-and-the-bypass.md) decided it. So a gain for subscribers is not shown.

## Not done

Replays are still matched on the relay's own thread, a chunk at a time between jobs, though only [for as long as that pays](pauses-and-the-bypass.md#replays). Updates and matching do not overlap, so a relay uses one core for the first and all cores for the second.
