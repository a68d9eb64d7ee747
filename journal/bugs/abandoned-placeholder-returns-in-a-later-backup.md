# An abandoned recovery's placeholders returned in a later backup

**How it showed.** `weir recover --empty` was interrupted on a broker that had given up 100 of 500 events. While that broker was down, a recovery on another one kept
all 500. The first broker then returned and became the backup. After one failover, a session got 400 events before `data_lost`.

**Cause.** The broker joined its own placeholders to the new copy, which then looked complete. It [withdrew a recovery](abandoned-recovery-can-still-cost-events.md) only
at a forced invitation, and knew one to be abandoned only while the placement's epoch was far below it. Neither held once the second recovery had been recorded.

A withdrawn placeholder could also return at a restart. The record of the withdrawal was released with the next snapshot, while the real entries kept the
placeholder's segment on disk.

**Fix.** A broker that is no holder, and whose copy ends with the start of a recovery, takes that recovery for abandoned whatever the placement's epoch. It withdraws
it at any invitation, and serves its placeholders to nobody else. The record of a withdrawal stays until the next copy is complete.

**Test.** `OnlyFormerHolders.DoNotBringAnAbandonedPlaceholderIntoARecordedRecovery` and `ARecoveredCopy.DoesNotGetItsPlaceholderBackWhileTheNextCopyIsFetched`.

**Cost.** A broker that has withdrawn a recovery keeps one more segment until it has fetched the history.

**Found by** an independent tester of the fix for an abandoned recovery, by reading, and then shown with real processes. The developer of that fix had suspected
the case of a restart, which only the unit test has shown.
