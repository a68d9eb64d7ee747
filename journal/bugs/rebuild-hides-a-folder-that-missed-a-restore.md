# A rebuild of etcd hides that a folder missed a restore

**Status: open.**

**How it shows.** A broker that was added after the backup starts once the restored cluster has rebuilt etcd. It should exit, and goes on running. In the test no event is lost.

**Cause.** `Rebuild::on_root` looks for another history only if etcd's generation is not beyond the folder's. Otherwise the broker looks like one that merely missed a rebuild.

**Why it is not fixed.** No fix has been tried. Generations are counted, so a restore uses them again. They would need ids, as the starts of logs have.

**Test.** `RestoreFaults.AFolderThatMissedIt...` is expected to fail. Without the rebuild, the broker exits.

**Found by** the developers, while they wrote [the design](../histories.md).
