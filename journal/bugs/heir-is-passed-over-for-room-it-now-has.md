# A broker that had once lacked room for a log was passed over for ever

**How it showed.** A stream's primary was lost, and its backup had no room for the history, so it looked for an heir. No broker had room. Room was then made on
one, but each time that it was invited, it was passed over one round trip later. Publishes waited for good. Nothing was lost.

**Cause.** A copy remembers that the history did not fit, and finds out otherwise only by fetching, which it does only while it follows a source. Its first
report to a new source repeated the old finding, and the source dropped it before it had fetched anything.

**Fix.** A learner that accepts an invitation forgets that finding, unless it is recent.

**Test.** `BackupWithoutHistory.HandsItToAThirdBrokerIfTheFormerBackupHasNoRoomForWhatItMissed`. It had passed by the luck of its timing. With
[the change to the edge's lease](slow-clock-prolongs-a-lease.md) it fails without this fix.

**Cost.** A learner that still has no room fetches one chunk before it says so again.

**Found by** a story of the simulator.
