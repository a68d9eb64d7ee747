# Snapshots between which etcd was emptied leave logs waiting

**Status: open.**

**How it shows.** etcd was emptied and a broker wiped between the first snapshot and the last. After the restore, some logs wait for `weir recover`.

**Cause.** It has not been traced. A log goes on by itself only if etcd has gone back without being emptied, and the later snapshots probably make that rule refuse.

**Why it is not fixed.** No fix has been tried.

**Test.** `RestoreFaults.SnapshotsDoNotYetStartUnaided...` is expected to fail. If etcd is not emptied, every log starts.

**Found by** an independent test that restored snapshots taken between random faults.
