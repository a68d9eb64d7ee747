# `keep` is given up with most of the disk free

**How it showed.** With disks of 1 GiB and `keep` at 24 h, a replay of 300 MB that had just been published was refused with `data_lost`. Status had no warning.

**Cause.** `QueryServer::trim_limit` trims to `Shortage::trim_soon`, which is at half of the budget for events. After a burst, that budget is half of the disk.

**Fix.** Events that nobody is owed now give way at 60% of a broker's capacity, or when its whole budget for events is used. That leaves room for the loss of one broker in three. The primary logs `keep_cut_short`.

**Test.** `Keeping.LastsWhileMostOfEachDiskIsFree`.

**Cost.** Disks run fuller with `keep`, and the alert at half of the room fires before history is given up.

**Found by** an independent test of keys and replay.
