# A subscriber of an earlier release was told that a lost session had been deleted

**Replaced.** Programs of 0.2.0 and earlier are [now refused](../bounded-compatibility.md), and this code is gone.

**How it showed.** A process of 0.2.0 ran through a restore to before its session was made, and was told `session_deleted`.

**Cause.** Only a receipt tells a lost session from a deleted one, and it has none. The group inferred a deletion from the absence of a record.

**Fix.** A group that has ever started from its disks says `session_deleted` to such a client only if it remembers erasing that process's record. Otherwise it says `data_lost`. Both holders remember the last thousand erasures.

**What failed.** At first it was told `data_lost` only if the group's latest start was a break, which needed another client to reveal the restore. The count of starts that the client brings cannot help, since it goes back with the disks.

**Test.** `test_a_session_that_is_newer_than_the_backup_is_not_called_deleted`, `test_nor_is_it_before_anybody_has_revealed_the_restore` and `test_one_that_is_deleted_after_a_restart_is_called_so`.

**Cost.** Up to 8 KB for each copy of a group. Snapshots do not keep the erasures. So a client of an earlier release that is out of touch from its session's deletion or expiry until the group has moved or restarted, or has erased a thousand more, may be told `data_lost` instead.

**Found by** an independent test of upgrades.
