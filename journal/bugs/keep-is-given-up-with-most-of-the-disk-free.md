# `keep` is given up with most of the disk free

**How it showed.** With disks of 1 GiB and `keep` at 24 h, a replay of 300 MB that had just been published was refused with `data_lost`. Status had no warning.

**Cause.** `QueryServer::trim_limit` trims to `Shortage::trim_soon`, which is at half of the budget for events. After a burst, that budget is half of the disk.

**Fix.** None yet, and none has been tried. `Shortage` could carry the point at which the whole budget is used. That needs [kept events to give way to a new copy](kept-events-stop-a-new-copy-from-being-made.md) first, or fuller disks would leave no room for a failover.

**Test.** `Keeping.DoesNotYetLastWhileMostOfEachDiskIsFree` is expected to fail.

**Found by** an independent test of keys and replay.
