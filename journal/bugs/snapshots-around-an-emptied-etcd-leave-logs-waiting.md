# Snapshots between which etcd was emptied leave logs waiting

**Status: open.**

**How it shows.** etcd was emptied and a broker wiped between the first snapshot and the last. After the restore, some logs wait for `weir recover`.

**Cause.** The latest snapshot knows a later generation of etcd. Every other broker takes that for a rebuild that it has missed, and forgets its placements (`EtcdState::on_generation`), though nobody else has them.

**Why it is not fixed.** No fix has been tried. A broker that really was left out must forget them. It could set them aside until the membership shows whether it was retired.

**Test.** `RestoreFaults.SnapshotsDoNotYetStartUnaided...` is expected to fail. If etcd is not emptied, every log starts.

**Found by** an independent test that restored snapshots taken between random faults.
