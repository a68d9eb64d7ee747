# A restore was told to running clients, but not to absent sessions

**How it showed.** A publisher got `data_lost`, and a session that was owed its events went on without them. A standby went on past the hole.

**Cause.** The stream ended the publisher, and recorded nothing.

**Fix.** Publishers and standbys bring a receipt, which records a break.

**Test.** `Restore.APublishersReceipt...` and `Restore.AStandbyDoesNot...`.

**Cost.** See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
