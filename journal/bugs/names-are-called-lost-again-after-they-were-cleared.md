# Names were called lost again after they were cleared

**How it showed.** Every new session got `data_lost` after each later loss of etcd.

**Cause.** Clearing did not record which resets it settled.

**Fix.** Clearing and resets each record a revision.

**Test.** `Recovered.NamesThatWereCleared...`.

**Cost.** None. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
