# A site that was given up went on acknowledging in some partitions

**How it showed.** Events were acknowledged after `weir recover` had given their stream up, and so were lost. It took a firewall that refuses connections, or holders
that still reached etcd or a cut-off broker of another site.

**Cause.** The recovery took a refused connection for a stopped broker, and so did not wait. Any word from outside the site renewed the holders' lease, without the recovery's knowledge.

**Fix.** The lease is renewed only in ways that a recovery notices, and a refused connection proves nothing. [The design](../site-lease.md) says what remains, and why.

**Test.** `GivenUpSite.*`.

**Cost.** A recovery from another site waits until the holders have been silent for 45 s, even if they were killed. If etcd and most of another site are both away for 40 s, publishers wait.

**Found by** the developers, while they wrote [the design of restores](../histories.md).
