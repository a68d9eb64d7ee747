# A site that started late after a restore was never told of it

**How it showed.** Another site had revealed the restore. The late site's session got events under a filter that it had replaced, and a sequenced name published a number twice.

**Cause.** A log took its start that was nearest in time, and then ruled it out for being before the backup. It never looked at the next.

**Fix.** It rules the early ones out first.

**Test.** `PartialRestore.TellsTheSessionsOfASite...`.

**Cost.** None.

**Found by** an independent test of [the fix for noticed restores](noticed-restore-is-hidden-by-the-logs-that-no-running-client-used.md).
