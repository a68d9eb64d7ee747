# A restore with a dead machine silently made later sessions anew

**How it showed.** One machine did not come back, so `weir recover --all` followed the restore. A running publisher was told `data_lost`, but a session that was newer than the backup opened as a new one.

**Cause.** A placement listed only the starts that no operator had ordered. So a recovered stream seemed to have stayed up, which ruled out a restore of everything.

**Fix.** It lists all starts, and marks those that were ordered.

**Test.** `PartialRestore.WithADeadMachine...`.

**Cost.** One more field.

**Found by** an independent test of the operator's tools.
