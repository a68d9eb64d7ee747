# A process that ran through a restore destroyed its session's backlog

**How it showed.** A process that had opened its session after the backup was told `data_lost` after the restore. The session's filters and owed events, which the backup held, were then gone, and its gap could not be accepted.

**Cause.** `SessionOpener::end_out_of_date` ended such a session for good.

**Fix.** It is only stopped, as absent sessions are.

**Test.** `Restore.AForgottenProcessLeavesItsSession...`.

**Cost.** The session holds events back until its gap is accepted or it is deleted.

**Found by** an independent check of clients' records across restores.
