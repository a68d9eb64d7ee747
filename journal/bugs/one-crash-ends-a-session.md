# One crash ended an absent session

**How it showed.** With disks 43% full, one broker was killed. The other two took on its copies, and ended a session to make room.

**Cause.** History that a failover had brought was counted against sessions.

**Fix.** No session is ended by default. With `end-sessions`, history that a broker fetched as a stand-in for a failed holder is left
out when it works out which sessions to end.

**Test.** `SmallDisks.EndNoSessionForHistoryThatAFailoverBrought...`.

**Cost.** With `end-sessions`, publishes may be refused until the failed broker is back or retired.
