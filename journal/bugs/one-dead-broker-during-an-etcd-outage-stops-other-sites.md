# With etcd down, one dead broker stopped the publishers of other sites

**How it showed.** In three sites of two brokers, etcd and c1 were stopped. Within 40 s no publisher of the other sites was answered. No release had this.

**Cause.** [The lease](../site-lease.md) needed more than half of every other site.

**Fix.** Half of each is enough, and so are all but one. A recovery needs correspondingly more answers, and names the brokers that it lacks.
If the holders have just one other broker to ask, they still need it or etcd, since they cannot tell its death from being cut off.

**Test.** `ALeaseWithoutEtcd.*`, `GivenUpSite.ARecoveryNames...`.

**Cost.** Dead brokers may have to be retired before a stream can be recovered.

**Found by** an independent test of the lease.
