# A restored cluster that restarted again still had its new events dropped

**How it showed.** A subscriber was out of touch while the cluster was restored from a backup, took 20 events, and restarted once more. It got none of those 20, and no error.

**Cause.** The first fix of [restored-cluster-drops-new-events-as-repeats](restored-cluster-drops-new-events-as-repeats.md) spared a session if the placement had counted past the start that
its client quoted, which seemed to show that etcd had not gone back. The second restart made the count pass it.

**Fix.** The placement is no longer consulted. A client that quotes a later start than its session's record has is always told `data_lost`.

**Test.** `AColdBackup.DoesSoTooIfThePlacementHasCountedFurther`.

**Cost.** Running sessions end even if only their two holders were restored, and etcd was not.

**Fixed later.** A record that named no start proved nothing while builds that dropped the field could share a cluster. It now counts like any other
(`RestoredRecordTest.EndsItTooIfTheRecordNamesNoStart`).

**Found by** an independent tester of the fixes.
