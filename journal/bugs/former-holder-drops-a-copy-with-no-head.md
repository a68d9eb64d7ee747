# A former holder threw away a copy that had no head

**How it showed.** A primary restarted with its log's first record damaged, after its backup had taken over. The backup had a bad record
too, in another place. The only intact copy of that entry was thrown away, and the session that was owed it waited for ever.

**Cause.** With its snapshot or first entry damaged, a copy has no head. A broker that the placement did not name took that for no copy at all.

**Fix.** Such a copy is kept and reported like any other, until the primary says that the log has two complete copies.

**Test.** `DamagedDisk.AFormerHolderWhoseCopyLeadsToNoHeadStillSuppliesItsEntries`.

**Cost.** After a restart, what is left of a discarded copy keeps its room until the primary has answered.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
