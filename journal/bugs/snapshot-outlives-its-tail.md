# A power cut kept a received snapshot and lost the entries that came with it

**How it showed.** A holder was being sent a snapshot when the power failed, and the sender's disk was lost. The holder had every saved entry, but the log waited.

**Cause.** The snapshot and the unsaved entries that lead up to it share one flush, of which a power cut may keep any part. The snapshot moved the head to an
entry that only the sender had.

**Fix.** A restart ignores a received snapshot that lacks those entries, if the copy was complete without it and has all that was saved. The snapshot
counts after all if later records supply the entries, or say that more was saved (`LocalLog::settle_doubt`). The record that says so is kept: at first
it was released with the older snapshot, and a second restart forgot what was saved.

**Test.** `ATornTail.*`, and the shortcut `KEEP_SNAPSHOT_WITH_TORN_TAIL` of `recovery.pml`.

**Cost.** None. Only a restart does anything new.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
