# A rebuild forgot the names of logs that were lost

**How it showed.** After one site of two was lost and etcd was rebuilt without it, its sessions started afresh in silence, and its
publishers were given event IDs a second time.

**Cause.** The new generation was filled only from the brokers' own copies. The bindings in etcd, which were the only evidence
that those names had existed, were left behind.

**Fix.** When every broker is done, one of them copies the old generation's names and placements, a page at a time. Each broker
says whether etcd still had the newest write that it knew of. If all do, the newer value of a key wins. Otherwise the old
generation only fills keys that no broker knew, since it may hold writes that were made after the loss.

**Test.** `EtcdLoss.ARebuildKeepsTheNamesAndPlacementsOfLogsWhoseHoldersAreAllGone` and `EtcdStoreTest.ListsARangeOfKeysInPages`.

**Cost.** A rebuild reads every name once more, and takes a few more round trips to etcd. After a restore of etcd, the binding of
a session that had been deleted may come back, unused.

**Found by** the independent review of `6f17164`.
