# A recovery took a replaced holder for dead

**How it showed.** Both holders were cut off, and one was replaced at a new address. `weir recover --empty` then did not wait for [their lease](../site-lease.md), and they acknowledged events that were thrown away.

**Cause.** Any answer under a holder's name counted as the holder's.

**Fix.** A broker that has changed its address answers for the holder only if it has a copy. An empty one at the same address still does, since that is how a holder returns from the loss of its disk.

**Test.** `GivenUpSite.AHolderIsNotTakenForDead...`.

**Cost.** Such a recovery waits until the new machine has run for 45 s.

**Found by** an independent test of the lease.
