# A restart between two rollbacks hides the restore

**Found by** an independent test of the fixes to restores. **Fixed** since, by [timelines](../timelines.md). The rest is as it was written.

**How it showed.** Everything was restored while a publisher was paused. The cluster restarted once, and then the two holders of the publisher's stream went back to the backup again and were recovered. The publisher woke and was told `data_lost`, but the restore was not revealed. A sequenced name at another site then published a lost number again, untold, 2 times of 2.

**Cause, by reading.** `PlacementChange::next_start` overwrites `LogStart::lost` with the latest start that the disks lack, which is the plain restart. The client's position is from before the restore's start, so `LogHistory::break_widened_by` passes it over. This is a regression. The case was caught by a rule that took any backup under a day old for a restore of everything, until [that was removed](only-log-that-shows-a-restore-starts-late.md).

**What to try.** Keep the earliest lost start too.

**Test.** `TwoHoldersGoBack.AndARestartInBetweenStillHidesAnEarlierRestore` is expected to fail. The story after it is the control, without the restart.

**Cost.** None, since nothing is fixed.
