# A process of the lost history destroyed a session that was made after the restore

**How it showed.** The new session lost its filters and ten events when the old process woke. No release had this.

**Cause.** Any evidence of a loss ended the name's record for good.

**Fix.** A record that has been opened since is at most stopped, and one made with `create` is left alone.

**Test.** `RestoreAndALateProcess.*`.

**Cost.** None. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
