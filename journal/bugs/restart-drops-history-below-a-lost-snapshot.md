# A restart let go of intact history that lay below a damaged snapshot

**How it showed.** A broker had become a holder of an idle stream, and had fetched its history. Its snapshot and the few entries after it were then damaged, and no
other copy was left. `weir recover --empty` started the log from nothing, and a session got none of the events that were intact on that disk. It was told `data_lost`.

**Cause.** A restart keeps the entries that it cannot join to its head only while it knows that the log went further. It learnt that from snapshots and appended entries,
but not from fetched ones. With only those left, it took the copy for an empty one and released them.

**Fix.** If a record says that more was saved than the restart has found, it aims for the newest entry that it has up to there (`LocalLog::end_restoring`). The
copy is then treated like any other whose snapshot is lost.

**Test.** `TheStartOfAnEpoch.MayBeLost...` and `.CostsNoOlderEvents...`, which now damage the snapshots too. `WholeEpochs.*` has the damage that they had before.

**Cost.** None.

**Found by** a reviewer of the fix for [abandoned branches](recover-takes-an-abandoned-branch.md).
