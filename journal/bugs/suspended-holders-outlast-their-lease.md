# Holders that had been suspended outlasted their lease

**How it showed.** Both holders of a stream were suspended and cut off, and the stream was given up. When they woke, they acknowledged events that were thrown away.

**Cause.** [The lease](../site-lease.md) was timed by the steady clock, which stands still while a machine is suspended.

**Fix.** The primary also reads the clock by which orders expire. Whatever that has gained counts against the lease, and no word from before the suspension renews it.

**Test.** `GivenUpSite.HoldersThatWereSuspended...`.

**Cost.** One reading of a clock in each turn, for each stream that a broker leads. It has not been measured.

**Found by** an independent review of the argument that no lease can be timed by a slow clock.
