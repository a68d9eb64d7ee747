# After an upgrade, an interrupted recovery passed for the best copy

**How it showed.** A build from before recoveries kept any events was given `weir recover --empty` on a holder, which stopped before it had told etcd. After an upgrade,
a second `--empty` was refused because that holder had "the best copy". That copy was empty, although a former holder had all 500 events.

**Cause.** That build began such a recovery in the next epoch. A holder knew an [abandoned recovery](abandoned-recovery-can-still-cost-events.md) only by its skip of 1,000 epochs.

**Fix.** A recovery from nothing counts as unrecorded whenever its epoch is beyond the placement's (`Replica::has_unrecorded_restart`).

**Test.** `ReplicaTest.AnEarlierBuildsInterruptedRecoveryDoesNotPassForTheLog`.

**Cost.** None.

**Found by** an independent tester of the fix for an abandoned recovery, with real processes.
