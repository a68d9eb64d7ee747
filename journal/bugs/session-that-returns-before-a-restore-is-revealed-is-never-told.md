# A session that returned before a restore was revealed was never told

**How it showed.** A subscriber whose session was newer than the backup started a moment before the running clients reconnected. It got a new session, and no word of the events that it had been owed.
The same happened if it had no filter in the backup, or replaced its filters at once.

**Cause.** A session that was made after a start counted as having lost nothing before it, and a first filter skips the streams' gaps.

**Fix.** A new session is sure only of the breaks that are known already, unless it is temporary or was opened with `create`. One that is found later puts it in doubt.
The other two cases went with [the fix for noticed restores](noticed-restore-is-hidden-by-the-logs-that-no-running-client-used.md).

**Test.** `Restore.ThatComesToLightLate...`. The new session of `Restore.APublishersReceipt...`, which must not be told, now says `create`.

**Cost.** A session that really was new is told too, unless it said so.

**Found by** an independent check of clients' records.
