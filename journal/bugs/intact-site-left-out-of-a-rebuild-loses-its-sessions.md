# An intact site that was left out of a rebuild lost its sessions

**How it showed.** `weir recover --all` found no whole copy, though two brokers had one.

**Cause.** The rebuild had put back an old placement, which did not name them.

**Fix.** A copy that was saved in a later epoch than the placement's may be recovered from.

**Test.** `Recovered.AGroupGoesOnFromHolders...`.

**Cost.** None. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
