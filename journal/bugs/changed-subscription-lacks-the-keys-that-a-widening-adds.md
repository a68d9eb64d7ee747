# A subscription that had been changed lacked the keys that a widening added

**How it showed.** A subscription asked for a snapshot and leaves, and later narrowed or repeated its filter with leaves alone. A widening then brought no new snapshot, and one that was owed was cancelled.

**Cause.** Every change replaced the record's note of whether the subscription had had a snapshot.

**Fix.** A change that keeps the leaves keeps that note (`FilterPut::keeps_leaves`). If the snapshot is still outdated after the answer, the broker says so again.
Copying the state into the new note was rejected, since the record lags behind what has been written in the same turn.

**Test.** `test_a_change_that_keeps_only_the_leaves_does_not_end_that` and `test_nor_does_it_cancel_a_snapshot_that_is_owed`.

**Cost.** One more field in a session's log. A subscription that no longer wants new snapshots must drop its leaves once, or be made anew.

**Found by** an independent test of keys and the clients.
