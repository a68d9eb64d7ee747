# A subscriber of an earlier release was told that a lost session had been deleted

**How it showed.** A process of 0.2.0 ran through a restore to before its session was made, and was told `session_deleted`.

**Cause.** Only a receipt tells a lost session from a deleted one, and it has none.

**Fix.** It is told `data_lost` if the group's latest start is a break.

**What remains.** Until another client reveals the restore, the group is just as it would be if the session had been made and deleted before a restart. It keeps no record of deleted sessions, and the count of starts that
the client brings goes back with the disks. Saying `data_lost` after every restart would mislead more often.

**Test.** `test_a_session_that_is_newer_than_the_backup_is_not_called_deleted`. `test_it_still_is_until_somebody_reveals_the_restore` is expected to fail.

**Cost.** From a break until the group's next start, such a client is also told `data_lost` if its session was deleted while it was out of touch.

**Found by** an independent test of upgrades.
