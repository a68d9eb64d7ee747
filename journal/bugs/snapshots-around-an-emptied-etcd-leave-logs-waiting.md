# Snapshots between which etcd was emptied leave logs waiting

**Status: open.**

**How it shows.** etcd was emptied and a broker wiped between the first snapshot and the last. After the restore, some logs wait for `weir recover`.

**Cause.** The latest snapshot knows a later generation of etcd. Every other broker takes that for a rebuild that it has missed, and forgets its placements (`EtcdState::on_generation`), though nobody else has them.

**What was tried.** With the placements kept, every log starts. But then a broker that really was left out keeps them too, and the log of `Recovered.AGroupGoesOnFromHolders...` went on without the operator's order.
Such a placement may be one that the cluster has gone on without. Keeping them unless the broker is retired was not built, since one that was left out may have been returned to service while it was down.
So the choice is between a wait and a possible loss, and the wait stays.

**Test.** `RestoreFaults.SnapshotsDoNotYetStartUnaided...` is expected to fail. If etcd is not emptied, every log starts.

**Found by** an independent test that restored snapshots taken between random faults.

**Cost.** None, since nothing is fixed.
