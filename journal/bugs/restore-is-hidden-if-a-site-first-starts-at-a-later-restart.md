# A restore was hidden if a site first started at a later restart

**How it showed.** After a restore one site failed to start, and everything was restarted. Only then did a client bring the evidence. An absent session kept its old filter, a number was published twice, and nobody was told.

**Cause.** Each stream's start was paired with the nearest of the broken log's. The late site's was paired with the second, so it seemed to have run through the first.

**Fix.** Starts are no longer paired. A break is one log's alone only if a stream that has not started since says so.

**Test.** `LateNotice.AStreamThatFirstStartsAtALaterRestart...`.

**Cost.** One log's loss is told to everybody if it comes to light only after every stream has restarted.

**Still open.** If two holders go back to a cold backup within a day, the other streams' restart after that backup counts as a start since, and everybody is told. Their log has lost that restart of its own.
Its placement has not, but cannot tell it from a start after the restore that failed before its first entry, and taking that for the earlier one would hide a restore. `RestoreFaults.TwoHoldersThatGoBack...` is expected to fail.

**Found by** an independent test of the fixes for late notices.
