# Two recoveries that invited each other both gave way

**How it showed.** In the simulator, a stream had lost both holders, and two former holders were told at the same moment to start it afresh.
Each salvaged all 50 events and invited the other to be its backup. The stream did not come back, and a session got nothing.

**Cause.** A forced invitation was always accepted, and its receiver discards a recovery of its own that etcd has not recorded. So both did.

**Fix.** A broker that is recovering a log declines a forced invitation from its own learner if its id is the lower. In a ring of three or more
simultaneous recoveries all may still give way, but each [now keeps its entries](abandoned-recovery-can-still-cost-events.md).

**Test.** `OnlyFormerHolders.KeepTheEventsIfTwoRecoveriesInviteEachOther`.

**Cost.** None.

**Found by** a reviewer of the fix for an abandoned recovery, by reading. The simulator then showed it.
