# A holder's old disk brought an abandoned recovery's gaps into the recovered stream

**How it showed.** Both holders of a stream were lost. One former holder had 40 events, and another had all 50. `weir recover --empty` on the first was interrupted,
and its disk was backed up. The same order on the second was recorded, and the first became its backup. That broker then went back to the old disk, and returned while
it was still a holder. When the other holder was lost, a session got 40 of the 50 events, and then `data_lost`.

**Cause.** The abandoned recovery had left a placeholder for the last ten events. A broker withdraws such placeholders when it is invited, but a holder does so only if the
invitation is forced, since its own are taken to have been recorded. Nothing in a mark says which recovery made it. So the holder joined its old entries to the source's
snapshot, placeholder and all, and never fetched the ten events.

**Fix.** A holder whose copy ends with a recovery's mark, short of what its source has saved, withdraws its placeholders just before it installs the source's snapshot. It then
fetches whatever the source has in their place. It keeps every real entry, so this cannot cost an event. A holder with a sound disk and a whole copy has all that is saved, and is not affected.

**Fixed later.** If the old disk returned before any entry after the recorded mark had been saved, the holder seemed to lack nothing, and kept its gaps. The fix above
was replaced by [recording each order before it acts](../orders.md), after which no two recoveries have the same mark.

**Test.** `AHoldersOldDisk.DoesNotBringBackAnAbandonedPlaceholder`, and `AHoldersOldDiskThatIsCatchingUp.*`, which restarts the holder meanwhile.
`OnlyFormerHolders.TellAnOldDisksMarkFromOneThatHasJustBeenRecorded` has the later case.

**Cost.** Such a holder also fetches a recorded recovery's placeholders again. If its source is lost first, the stream waits for a `weir recover`, where an earlier build went on. That takes two failures, and a tester of the fix saw it lose nothing more. No format changes.

**What failed.** Two other ideas were dropped on reading, and not built. Different marks on different brokers would not help, since a placeholder joins a copy by its own offset. To withdraw at
every invitation would take the snapshot from a sound backup that stopped just as a recovery was recorded, before its source had sent another.

**Found by** an independent tester of the recovery fixes.
