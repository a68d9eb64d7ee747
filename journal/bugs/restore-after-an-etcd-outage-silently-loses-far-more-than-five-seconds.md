# A restore after an outage of etcd silently lost far more than five seconds

**How it showed.** Twenty seconds of events were gone, and status exited 0.

**Cause.** Saved marks were kept only in etcd.

**Fix.** Two other brokers keep them too, and restarted holders ask those. They first stopped asking at a deadline, and one restore of snapshots in about fifteen then needed `weir recover --all`. The likely cause is that two holders had heard different marks, so they now go on asking.

**Test.** `Restore.OfTwoHoldersWaits...`.

**Cost.** See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
