# A recovery gave up events that were intact

**How it showed.** After `weir recover` had given up one entry, a session got the events before it and none of those after. If the entry was newer than
the log's snapshot, only `--empty` helped, and that gave up every event. So did `--empty` when a former holder still had most of them.

**Cause.** A session's stored offsets could say that it had stopped at a gap, but not that it had passed one. And a stream's events were given up
together with its state, which depends on every entry since the snapshot.

**Fix.** When a stream's state is lost,
only that starts afresh (`core/log/salvage.h`). The history is fetched from every broker in reach, and a placeholder stands for each range that nobody
has. Below a gap it goes on only from an entry that is known [not to have been abandoned](recover-takes-an-abandoned-branch.md).
Without `--empty`, a session that had passed the lost entries goes on undisturbed.
A session that has a gap and no filters stays behind when it is opened again, where it used to break an invariant and stop its broker.
A session that has met a gap cannot close cleanly either: it gets the rest of what it is owed, and then `data_lost`.

**Test.** `DamagedDisk.ASessionThatHasMetAGap...`, `.ASessionThatClosesAfterAGap...`, `.TheEventsOnAFormerHolder...`, `.TheEventsOfEarlierEpochs...`, `NewerThanTheSnapshot.*`, `OnTheOnlyCopy.*`,
`TheStartOfAnEpoch.*`, `CatchUpTest.ASessionWithAGapAndNoFilters...` and `holes.pml`.

**Cost.** `--empty` takes as long as fetching what is left, and a stream that has lost its
state advertises any event from then on. `CopyState` has one more field.

**What failed.** The stream's open publishers end with `data_lost`, since the lost entry may have said which of their events were taken. A session group that
has lost an entry still needs `--empty`, since the entry may have changed any session's filters.

Sending a session the intact events beyond a gap was built, and then undone. The subscriber got them before it heard of the gap, so it could act on them in the
belief that it had missed nothing. The promise check caught that as a `hole`. To tell it first would take a new message, which no present client would heed. So a
session still stops at the first gap in a stream (`DamagedDisk.ASessionIsNotSentTheEventsAfter...`).
