# A restore was hidden if a site first started at a later restart

**How it showed.** After a restore one site failed to start, and everything was restarted. Only then did a client bring the evidence. An absent session kept its old filter, a number was published twice, and nobody was told.

**Cause.** Each stream's start was paired with the nearest of the broken log's. The late site's was paired with the second, so it seemed to have run through the first.

**Fix.** Starts are no longer paired. A break is one log's alone only if a stream that has not started since says so.

**Test.** `LateNotice.AStreamThatFirstStartsAtALaterRestart...`.

**Cost.** One log's loss is told to everybody if it comes to light only after every stream has restarted.

**Later.** This raised false alarms after [a recent cold backup](only-log-that-shows-a-restore-starts-late.md) and after [a quick restart](restart-just-after-a-recovery-counts-as-a-restore.md). The second fix also removed most of the cost above.

**Found by** an independent test of the fixes for late notices.
