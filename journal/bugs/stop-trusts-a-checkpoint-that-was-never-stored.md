# Stopping trusted a checkpoint that was never stored

**How it showed.** `weir sub --count` took events of 9,000 publishers with long names from its socket while its broker was frozen, and closed at the next broker. It exited 0, and yet 804 came again.

**Cause.** A full bookmark left out the lines that preceded a confirmed checkpoint. But a failover can lose a confirmation, and a broker whose disk was full or hung skipped some.
And a checkpoint that is sent for one session's change has no offsets for the others on its connection.

**Fix.** A broker keeps the offsets that it skips, and writes them with the next bookmark. Each checkpoint says which sessions it covers. So a bookmark may rely on such a one that was confirmed to the broker that saves it, and on nothing else.
Lines from before the session was opened there are needed until their events have come again, or it has caught up. If they do not fit, the close fails with `quota_exceeded`.
A long bookmark is also saved whenever it has grown by a quarter of its room, so that few lines are ever in that doubt.

Failing at every cut was rejected: a session that has heard 20,000 publishers in its life would never close cleanly again.

**A wrong guess.** This was once undone, because `DisksWithLittleToSpare.KeepRoomThroughABurstOfSessions` ran a disk out when each named session asked for CaughtUp. That only shifted the timing of [another bug](waiting-sessions-run-a-full-disk-out.md).

**Test.** `ConfirmingEachEvent.StoppingDoesNotRely...` and those beside them, `CheckpointsTest.ABookmarkIsStoredWith...` and the two after it.

**Cost.** A named session is sent CaughtUp at each opening, and each Checkpoint has two more bytes. Bookmarks of over 512 KiB are saved more often.
A close can fail that would have been exact: just after a failover, or while a session that was cut short in its replay is still catching up.

**Found by** reading [the earlier fix](stop-forgets-its-place-in-a-stream-that-is-out-of-reach.md).
