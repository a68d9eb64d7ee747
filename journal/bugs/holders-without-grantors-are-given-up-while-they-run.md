# Holders that knew of no third broker were given up while they ran

**How it showed.** A cluster of two brokers got three more, and the first two were cut off seconds later. `weir recover --empty` succeeded, and they went on acknowledging for ever.

**Cause.** Their placement named no grantors, so their [lease](../site-lease.md) needed nobody's word. The recovery took that to mean that nobody could have renewed it.

**Fix.** Such a recovery is refused until both holders have been retired or replaced. Making them need etcd instead would stop every cluster of two during its outages.
One of them must now also be [recorded as stopped](replaced-grantors-go-on-granting-a-lease.md).

**Test.** `GivenUpSite.HoldersThatNeedNobodysWord...`.

**Cost.** If both holders are gone, and the placement is that old or was written by an earlier release, `weir rebuild-etcd --without` must come first. The refusal says so.

**Found by** an independent review of the lease's remaining cases.
