# Stopping trusted a checkpoint that was never stored

**How it showed.** `weir sub --count` took events of 9,000 publishers with long names from its socket while its broker was frozen, and closed at the next broker. It exited 0, and yet 804 came again.

**Cause.** A full bookmark left out the lines that preceded a confirmed checkpoint. But a failover can lose a confirmation, and a broker whose disk was full or hung skipped some.

**Tried and undone.** A broker keeps the offsets that it skips, and writes them with the next bookmark. So a bookmark may rely on what was confirmed to the broker that saves it, and on nothing else.
Lines from before the session was opened there are needed until their events have come again, or it has caught up. If they do not fit, the close fails with `quota_exceeded`.
A long bookmark is also saved whenever it has grown by a quarter of its room, so that few lines are ever in that doubt.

Failing at every cut was rejected: a session that has heard 20,000 publishers in its life would never close cleanly again.

With that, each named session asked for CaughtUp, and `DisksWithLittleToSpare.KeepRoomThroughABurstOfSessions` ran a disk out. Why was not traced.

**What it would have left.** A checkpoint that is sent for one session's change has no offsets for the others on its connection, and one for a conflating session may have earlier ones. The client cannot tell.
Over 1 MiB of names in just that stretch would be repeated in silence, which has not been shown on real processes. A fix needs each checkpoint to say which sessions it covers, and has not been tried.

**Test.** `ConfirmingEachEvent.StoppingStillTrusts...`, which is expected to fail.

**Its cost.** A named session is sent CaughtUp at each opening. Bookmarks of over 512 KiB are saved more often. A close can fail that would have been exact, just after a failover.

**Found by** reading [the earlier fix](stop-forgets-its-place-in-a-stream-that-is-out-of-reach.md).
