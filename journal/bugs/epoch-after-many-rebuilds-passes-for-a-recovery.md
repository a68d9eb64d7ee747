# An epoch that followed many rebuilds of etcd passed for a recovery

**How it showed.** Only in a unit test. After 50 rebuilds of etcd, a log's next epoch was 501 beyond the last. Its new backup restarted with only that epoch's first
entry, and heard only of the placement before. It took its copy for an abandoned recovery, and said that nothing in it was saved.

**Cause.** A head that is more than 500 epochs beyond the placement, and alone in its epoch, counts as the mark of a recovery.
[The epochs that rebuilds skip](forgotten-epoch-is-used-again.md) were limited to 500, but the usual step of one came on top of them.

**Fix.** The limit of 500 includes that step (`first_unused_epoch`).

**Test.** `ReplicaTest.AnEpochAfterManyRebuildsOfEtcdDoesNotPassForARecovery`.

**Cost.** None.

**Found by** reading the code. The unit test then showed it.
