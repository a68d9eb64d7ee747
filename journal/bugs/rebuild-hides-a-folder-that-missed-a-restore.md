# A rebuild of etcd hid that a folder had missed a restore

**How it showed.** A broker that was added after the backup started once the restored cluster had rebuilt etcd. It should have exited, and went on running. In the test no event was lost.

**Cause.** `Rebuild::on_root` looked for another history only if etcd's generation was not beyond the folder's.

**Fix.** A stream's placement lists its last 16 unaided starts, each with the placement that it followed. A broker that has missed a rebuild compares those with what it knew before it uses the
directory (`FolderCheck`). Ids for generations would not have done, since here the folder's generation is in both histories. A member's folder is still accepted if no stream moved or started between the backup and the restore.

**Test.** `PartialRestore.RefusesAFolder...` and `PartialRestore.RefusesTheFolder...`.

**Cost.** Such a broker reads each stream's placement once more as it starts.

**Found by** the developers, while they wrote [the design](../histories.md).
