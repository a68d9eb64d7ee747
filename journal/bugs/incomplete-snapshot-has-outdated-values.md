# An incomplete snapshot has outdated values, and the documents did not say so

**How it showed.** Both holders of a stream came back with old disks, and `weir recover --all --empty` followed. Snapshots then had values whose acknowledged update or deletion was lost.
One also seemed to lack a later value. That value had been replaced by one that the filter rejects, and the checker had named the wrong key.

**Cause.** A recovery now [keeps the last values](../histories.md) that it finds, as a restore does, where 0.2.0 dropped them. The snapshots say `incomplete`, as promised.
But the documents and the checker took that to mean only that values may be missing.

**Fix.** The documents now say that they may be out of date too. The product is unchanged: nothing says which keys the lost entries had, so the only other choice is to destroy every value.

**Test.** `Recovered.AStreamWithOldDisksHasTheirValues...`. The load was also run again, with a checker that allows an earlier value only in an incomplete snapshot, and only
if every later event of its key was lost. All 401 snapshots passed.

**Found by** an independent check of clients' records under faults.
