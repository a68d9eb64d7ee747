# A rebuild missed a name that reached a backup late

**How it showed.** `weir_sim --seed 91012951` ended with "etcd lacks sessions/desk4". The session was being served, but had no
binding, so its next process could have started afresh in another group, in silence. Publishers' names take the same path.

**Cause.** Each broker listed the names in its logs once for a rebuild. etcd was restored, and a backup listed its names. The
primary had not noticed yet, and made a session whose binding the restore had taken. The first entry reached the backup, and the
primary was killed before it had flushed that entry. So neither list had the name, and the backup took over with the session.

**Fix.** A broker lists its names again at every step of a rebuild, and writes those that are new. The others may complete the
rebuild first. So when it ends, the broker also binds each name that came after its first list, unless that name has a binding.

**Test.** `EtcdLossWithALateName.TheBackupWritesItWhileTheRebuildLasts` and `.TheBackupWritesItAfterwardsIfItCouldNotBefore`. Both
use a session, and fail without the fix.

**What remains.** If the other brokers complete the rebuild before the backup has written the late name, three gaps are left.

- The backup restarts before its write, and so forgets that the name came late
  (`EtcdLossWithALateName.ExpectedToFailABackupThatRestartsFirstLeavesItUnbound`). Offering all its names after such a restart
  might close this gap. That has not been tried.
- Another process binds the name to another log first. That binding stays, and both logs then know the name.
- The dead primary's entry is held up for so long that the backup takes it only after it has heard of the rebuild's end.

The last two come from reading the code, and have no test.

**Cost.** While a rebuild lasts, each broker keeps two lists of its names, and goes through its names at each read of the root.
Afterwards it sends one compare-and-swap for each late name. If such a session is deleted just then, its binding may come back,
unused. No format or protocol changes.

**Found by** the simulator.
