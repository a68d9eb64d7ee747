# Accepting a gap covered a restore that came after it

**How it showed.** A session was stopped at a gap when a backup was taken. It then accepted that, and changed a filter. After the restore, a process that accepted the old gap got events under the old filter, and was never told.
The same held if the group was recovered from an older copy while the session was stopped.

**Cause.** An acceptance covered every break that the group had by then, and not just those of which the session had been told.

**Fix.** A stop records the group's latest start, and accepting it covers no later break. A process that is told of a later one brings the record up to date.

**What no fix can mend.** A session that has been told, and accepts, has the filters of the copy. In one run it had changed them in what is lost, and in another it had not. The same bytes survive both, and the second is
owed the backup's events under those filters. The alternatives are to end it for good, which [destroyed that backlog](running-process-destroys-the-backlog-that-a-restore-brought-back.md), or to have it state its filters again,
which is what the notice asks for.

**What failed.** That argument leaves one case. A process that ran through the restore has had more answers than the record remembers, which proves that a change is lost, though not which.
- *Such a session's gap cannot be accepted.* This was built: the stop recorded the proof, and an acceptance no longer lifted the doubt. The event of the old filter was then withheld. But so was all that came after the backup, under the filters
  that had not changed too, and a process that did as the notice asks could no longer set its filters (`Restore.ASessionThatHasLostAChange...` failed). That takes owed events from correct programs to protect others, so it was undone.
- *It gets nothing until it changes or lists a filter.* Not built. Only a program that changes its filters as it runs gets into this case, so its next ordinary change would release the old ones all the same.
- *The running process sends its changes again.* Not built. This one could be right, but every client would keep a copy of all its filters, and the session would need a change that takes effect at a past offset.
  It would not help a session whose process had ended, or that two processes had changed since the backup.

**Test.** `LateNotice.AcceptingAGapDoesNotCover...` and `tests/model/notice.pml`. `RestoreFaults.ASessionThatAcceptsTheGap...` shows the rest, and is expected to fail.

**Cost.** One more number in a session's record.

**Found by** the developers, while they checked a report of the part that remains.
