# A client that comes back from a restore drill stops every live session

**Status: open.** Nothing is lost.

**How it shows.** A backup is restored elsewhere, while the cluster runs on. A client uses the copy, and then fails over to the original. Every session and sequenced name there is told `data_lost`.

**Cause.** Its receipt is genuine, and names a start that the original lacks. That once concerned one log, and now [counts for all](noticed-restore-is-hidden-by-the-logs-that-no-running-client-used.md).

**Why it stays.** If the copy started before the original last did, the two runs are the same: a backup was started, acknowledged something, and was started again. That is a restore, and must be told.
If it started later, only the clocks tell it from a restore on a machine whose clock was behind. Trusting them would hide that loss, so it has not been tried.

**Test.** `RestoreDrill.ACopysReceipt...` is expected to fail.

**Found by** an independent test of the fix for noticed restores.
