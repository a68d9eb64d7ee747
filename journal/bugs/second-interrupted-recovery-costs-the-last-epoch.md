# A recovery that was interrupted twice cost the last epoch's events

**How it showed.** `weir recover --empty` fetched the last epoch's events from a damaged holder, and its broker was killed while it fetched older ones. The holder was then
lost. A second attempt was killed in the same way. The third delivered none of the last epoch's 100 events, although they were intact on that broker's disk.

**Cause.** Each attempt begins with a mark, which is a placeholder 1,000 epochs ahead. The second attempt released the first one's mark, but a restart read it again,
and an incomplete copy keeps all that it has set aside. The broker then reported that mark as its newest entry. Nothing said where the last epoch ended, so the
recovery went on from the last end that the placement listed.

**Fix.** A copy that an interrupted recovery has left reports its newest entry below all such marks (`Replica::copy_state`).

**Test.** `StaleCopy.SuppliesARecoveryThatIsInterruptedTwice`.

**Cost.** None.

**Found by** an independent tester of the fix for an abandoned recovery, by reading, and then shown with real processes.
