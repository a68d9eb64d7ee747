# A restored group silently had old filters if etcd was emptied

**How it showed.** A session got an event that its acknowledged filter rejects.

**Cause.** The saved marks were lost with etcd.

**Fix.** Two other brokers keep them too.

**Test.** `Restore.OfTwoHoldersWaits...`.

**Cost.** See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
