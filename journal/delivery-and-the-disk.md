# Must an event be on a disk before it is delivered?

**Status: partly replaced.** An event is now delivered only after both copies have been flushed, because waiting for one
[could lose acknowledged events](bugs/catching-up-subscriber-misses-resent-events.md). What follows is the earlier decision.
The setting has [since been removed](no-unsafe-modes.md).

**Decision.** On one of its two, whichever is first (`flushes_before_delivery=1`). The starting design did not wait for the
disk at all.

## The problem

Simulator seed 94250 broke publisher order. Events 1 and 2 were in two brokers' memory, and a subscriber whose filter took
only 2 got it. Both brokers lost power. The subscriber restarted and widened its filter, the publisher sent both events
again, and the session got 1 after 2. `Trap.AnEventPublishedAgainAfterAPowerCut...` tells it, and fails with the setting at 0.

## Options

| Option | Why not |
|---|---|
| Log each publisher's highest number with the session's cut | The first process may die without confirming anything, and its edge with it. Nothing that survives knows that 2 was seen |
| Log a change only once the streams have saved through its cut | Covers a change before the crash, and not one after |
| Mark resent events, and keep them from filters newer than the crash | A publisher that has not noticed the crash may write event 1 *after* the new filter was acknowledged. Then 1 is owed, and the brokers see just the same messages |
| Hold fences after such a crash until every publisher is back | One may never come, so it needs a time-out, and no promise rests on one |
| Wait for both disks (2) | Closes even the last case, of a disk destroyed as the other holder crashes. But one slow disk then stops deliveries |
| **Wait for either disk (1)** | |

The third row is why no bookkeeping can do: two histories that need opposite answers look alike. So the events must not be
lost. Both ideas that were first written down as the fix, the top two rows, were wrong.

## What it costs

The primary's flush runs while the backup is being asked, so much of it is hidden. At full load, single runs at 999c097
(`bench/results/exploring.txt`): on 9 brokers the median was 9.2 ms with and without; on 80 that share one disk it was 12.3
against 10.5. It also made the time of a flush part of the main job, which led to [direct writes](disk.md).
