# A recovery in the holders' own site did not wait for their lease

**How it showed.** A rack with both holders was cut off. `weir recover --empty` on a third broker of that site succeeded at once, and the holders went on acknowledging events that were thrown away.

**Cause.** The lease was made for the loss of a site. A recovery within the site skipped the wait, and a cluster of one site had no lease.

**Fix.** Every recovery of a stream waits, unless a holder answers or is recorded as stopped. An empty machine that has replaced a holder at a new address does not answer for it. Without another site, the holders' neighbours grant [the lease](../site-lease.md).

**Test.** `GivenUpHolders.*`.

**Cost.** Such a recovery takes up to 45 s. In a cluster of one site, publishers wait once etcd and most of the other brokers have been away for 40 s.

**Found by** an independent test of the fixes to recovery.
