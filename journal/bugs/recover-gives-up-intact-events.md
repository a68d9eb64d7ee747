# A recovery gave up events that were intact

**How it showed.** After `weir recover` had given up one entry, a session got the events before it and none of those after. If the entry was newer than
the log's snapshot, only `--empty` helped, and that gave up every event. So did `--empty` when a former holder still had most of them.

**Cause.** A session's stored offsets could say that it had stopped at a gap, but not that it had passed one. And a stream's events were given up
together with its state, which depends on every entry since the snapshot.

**Fix.** When a stream's state is lost,
only that starts afresh (`core/log/placement/salvage.h`). The history is fetched from every broker in reach, and a placeholder stands for each range that nobody
has. Below a gap it goes on only from an entry that is known [not to have been abandoned](recover-takes-an-abandoned-branch.md).
Without `--empty`, a session that had passed the lost entries goes on undisturbed.
A session that has a gap and no filters stays behind when it is opened again, where it used to break an invariant and stop its broker.
A session that has met a gap cannot close cleanly either: it gets the rest of what it is owed, and then `data_lost`.

**Test.** `DamagedDisk.ASessionThatHasMetAGap...`, `.ASessionThatClosesAfterAGap...`, `.TheEventsOnAFormerHolder...`, `NewerThanTheSnapshot.*`, `OnTheOnlyCopy.*`,
`TheStartOfAnEpoch.*`, `CatchUpTest.ASessionWithAGapAndNoFilters...` and `holes.pml`.

**Cost.** `--empty` takes as long as fetching what is left, and a stream that has lost its
state advertises any event from then on. `CopyState` has one more field.

**What failed.** Two things remain. Each needs one entry to be lost on every copy, and each client that is affected is told.

*A session group that has lost an entry loses all its sessions* (`NewerThanTheSnapshot.ASessionGroupCannotYet...`). No fix is possible from what is left.
Take two runs with sessions A and B, whose processes have ended. In one the lost entry added a filter to A, and in the other it added one to B. No other entry need
mention that change, and a client keeps no copy of its filters, so all that is left is alike in both runs. To keep either session is thus wrong in one of them: it
would go on without an acknowledged filter, and miss events in silence. Only a third copy of each change would tell the runs apart.

*The stream's open publishers end with `data_lost`* (since [narrowed](recovery-ends-publishers-that-lost-nothing.md)). Again two runs leave the same entries. In one the lost
entry belonged to another name. In the other it says that a second process took the publisher's name while the first was cut off. The first must go on in one run, and
must not in the other (`.APublisherThatTheLostEntryFenced...`). The entry may also have held the publisher's own acknowledged events, which only this ending tells it.
A new process can open the name at once.

A third has been mended. A session that was owed the lost entry did not get the stream's later events. They could come before it is told of the gap, or after. The first was built,
and then undone: the subscriber could act on them in the belief that it had missed nothing, and the promise check rightly called that a `hole`. They now come after, to a process that
[accepts the gap](../accepting-a-gap.md).

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
