# A holder's old disk brought an abandoned recovery's gaps into the recovered stream

**How it showed.** Both holders of a stream were lost. One former holder had 40 events, and another had all 50. `weir recover --empty` on the first was interrupted,
and its disk was backed up. The same order on the second was recorded, and the first became its backup. That broker then went back to the old disk, and returned while
it was still a holder. When the other holder was lost, a session got 40 of the 50 events, and then `data_lost`.

**Cause.** The abandoned recovery had left a placeholder for the last ten events. A broker withdraws such placeholders when it is invited, but a holder does so only if the
invitation is forced, since its own are taken to have been recorded. Nothing in a mark says which recovery made it. So the holder joined its old entries to the source's
snapshot, placeholder and all, and never fetched the ten events.

**Still open.** There is no fix yet.

**Test.** `AHoldersOldDisk.StillBringsBackAnAbandonedPlaceholder`, which is expected to fail.

**Found by** an independent tester of the recovery fixes.
