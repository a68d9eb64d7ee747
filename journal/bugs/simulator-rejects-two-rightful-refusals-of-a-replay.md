# The simulator rejected two rightful refusals of a replay

**Found by** the simulator, in 2 of 2,500 fresh seeds with `--keys`.

**How it showed.** In seed 81001309 a replay ended with `quota_exceeded`. In 81001483 one ended with `data_lost`, and was told that its start was no longer kept.

**Cause.** In the first, a broker that was short of memory refused the replay's first filter, which ends the replay with that code. The checker had not been taught that rule.
In the second, another program had just filled a holder's disk. Such a holder refuses to keep events for a new replay, since it is about to give them up. The promise allows a refusal, but the message named the wrong cause.

**Fix.** The message names a full disk. The checker allows `data_lost` to a replay that had not begun while a disk was full, and `quota_exceeded` to one whose first filter got that code.

**What was not done.** The replay could wait for room instead. But it would hold back the very events that the disk must give up.

**Test.** `Checkers.ExcuseARefusedReplayOnlyWhileADiskIsFull` and `.ExcuseTheEndOfAReplayForMemory...` show that neither excuse covers more. Both seeds pass.

**Cost.** None.
