# A keyed name was locked out after a recovery

**Found by** an independent check of a record of clients' requests.

**How it showed.** The entry in which a keyed publisher had opened was damaged on both holders. After `weir recover --all`, status was healthy, but every process with that key was refused with "this name's key is ''".
One that gave no key published keyless events, so the last values could never be replaced.

**Cause.** Only that entry named the key. The later events still made last values, and a name that has values may not change its key.

**Fix.** While a name has values, its key is read from one of them.

**Not chosen.** Letting a record without a key take any would mix two keys in one table. It would also miss a lost entry that had changed the key.

**Test.** `OpenPublishers.KeepTheirKeyThoughTheEntryThatNamedItIsLost`, which fails without the fix. The first reproduction now passes.

**Cost.** Each opening reads one value, after passing over any keys that were deleted in the last few seconds.
