# A broker that had missed a restore undid later work

**How it showed.** It had been added, retired or backed up later than the others. When it started, events and sessions from after the restore were lost, and a revoked credential worked again.

**Cause.** It began a rebuild of etcd, in which its revisions of the abandoned history won.

**Fix.** A broker that has just started exits if etcd lacks a write that it knows to be confirmed, and has a stream that started after all that it knows.

**Test.** `RestoreWithoutALaterBroker.*`.

**Cost.** Its folder must be moved aside, or everything restored again. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
