# One crash ended an absent session

**How it showed.** With disks 43% full, one broker was killed. The other two took on its copies, and ended a session to make room.

**Cause.** History that a failover had brought was counted against sessions.

**Fix.** No session is ended by default. With `end-sessions`, history that a broker fetched as a stand-in for a failed holder is left
out when it works out which sessions to end.

**Test.** Every `SmallDisksThatEndSessions`, and `BackupWithoutHistoryThatEndsSessions`.

**Cost.** With `end-sessions`, publishes may be refused until the failed broker is back or retired. The same holds for a
log that has moved off a full disk, until the history that it took along has been trimmed.

**What failed.** The first fix left three ways to the same loss. History was left out only if a backup had fetched it, although a
failover also sends logs to learners, when its first choice is too small or becomes full. A broker that restarted judged its room once
before it had opened its logs. And the room of a discarded copy stayed in use, and counted, wherever it shared segments with other logs.
Now all history that is fetched outside a log's usual holders is left out, that first judgement is ignored, and such segments are cleaned.

**Found by** the independent review of `6f17164`.

**Since then.** Closed: `when_full` is gone, and no session is ended for room. See [no-unsafe-modes](../no-unsafe-modes.md).
