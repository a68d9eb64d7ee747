# A backup without room could abort as it passed its log on

**How it showed.** A new backup had no room for a stream's history, and its primary died before sending it a single entry. When the former backup returned,
the new one stopped with `invariant broken: first_of_epoch != local_log.end()`. After its restart it was no longer trusted, so the log waited for the
dead primary. A backup that did have entries passed the log on, but its placement listed one offset 63 times and none of the earlier epochs. A recovery after
a further loss would then have given up events that were intact.

**Cause.** Two changes met. One has every proposal list where the stream's epochs ended, and reads that from the proposer's copy, which was always complete.
The other lets a backup with an incomplete copy propose ([lost-primary-waits-for-a-backup-without-room](lost-primary-waits-for-a-backup-without-room.md)).

**Fix.** The ends are read only as far back as the copy reaches, and the older ones are carried over from the present placement (`core/log/placement/salvage.h`).

**Test.** `LongHistory.IsPassedOnByABackupWithoutRoomThatHasNoEntryYet` and `LocalLogTest.TakesTheEndsOfTheEpochsThatItLacksFromThePlacement`. The abort was
shown in the simulator only, since the primary must die within one round trip of naming the backup.

**Cost.** None.

**Found by** a reviewer of the fix that lets a backup without room pass its log on.
