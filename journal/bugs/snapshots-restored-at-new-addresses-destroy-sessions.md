# Snapshots restored at new addresses could be started only by destroying sessions

**How it showed.** One broker's snapshot was seven seconds later than the others. After a restore with an empty etcd, as new addresses need, logs waited. `weir recover` accepted only `--empty`,
which destroyed sessions that both holders had whole. The same happened at the old addresses if a holder was dead.

**Cause.** A log went on from a copy that ends before a kept mark only if etcd had gone back without being emptied, and both holders answered. No order could do that.

**Fix.** An empty etcd counts too, if every broker has changed its address. Otherwise the log waits for newer disks, but `weir recover` accepts the best whole copy, and does not ask for a retired holder.
Either way the log has a break.

**Test.** `RestoreOfSnapshotsWithoutEtcd.*` and `RecoveryPlan.TriesTheLater...`.

**Cost.** A cluster whose brokers have all moved at some time no longer waits if both holders go back after etcd has been emptied. Its clients are told.

**Found by** an independent test of the operator's tools.
