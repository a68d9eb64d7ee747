# `weir recover` blamed etcd for its missing witnesses

**How it showed.** With two of three brokers gone, the command kept saying "etcd did not answer", although etcd was running.

**Cause.** Every failure of the directory had that one message.

**Fix.** The reply gives the broker's own trouble with etcd if it has any. That names the witnesses, and the command to run.

**Test.** `GivenUpSite.ARecoveryDoesNotBlameEtcd...`.

**Cost.** None.

**Found by** an independent test of the operator's tools.
