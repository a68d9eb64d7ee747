# A group loses a filter in silence if its holders go back and etcd is emptied

**Status: open.**

**How it shows.** Both holders of a session group go back to a cold backup, and etcd is emptied. The group goes on, and a session lacks an acknowledged filter without being told of that.

**Cause.** The rebuild puts back the holders' own old placement, and `MarkKeepers::on` ignores marks of a later start or epoch than the placement's.

**What failed.** Heeding such marks whenever the placement is from before etcd was emptied made the reproduction report `data_lost`. But `weir recover --all --empty` then gave up the whole
session, and `OnlyAStaleCopyOutlivesEtcd.AndTheSessionsThatItLacksAreTold/1` failed, so it was undone. Recording a break and going on, as after a restore of snapshots, has not been tried.

**Test.** `RestoreFaults.AGroupDoesNotYetHeedMarks...` is expected to fail.

**Found by** an independent test of the fixes to recovery.
