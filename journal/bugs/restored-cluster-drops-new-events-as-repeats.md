# After a whole cluster was restored, a running subscriber dropped new events in silence

**How it showed.** Every machine was stopped and backed up, ran for a while, and was then restored from that backup. A publisher's new events got the IDs
that others had had in between. A subscriber that had been running all along dropped them as repeats, and was told nothing. The same happened if etcd was emptied instead of restored.

**Cause.** IDs jump by [the number of times that a log has gone on from its disks](restored-site-drops-new-events-in-silence.md). That count is in the
placement, which went back too. The start after the backup and the start after the restore thus had the same number.

**Fix.** A session's record says in which start of its log it was last opened. The client is told that once it is saved, and quotes it when it resumes. If it
quotes a later start than the record has, then both copies of the log have gone back, and the session ends with `data_lost`.

**Test.** `AColdBackup.*`. The tester's script now shows a subscriber that is told, but still calls the run a defect because of the IDs.

**Cost.** `Open`, `Opened` and the note `SessionOpened` each have one more optional field. Clients of earlier builds do not quote it, and are not told.
To restore both holders of a session group from a cold backup ends its running sessions, even if nothing was published in between or etcd stayed as it was.
With `acknowledge_before_flush`, a second crash of both holders just after a restart could also end a session that has lost nothing, since its client may have been told of a
start that neither disk has. That follows from reading the code, and has not been seen.

**What failed.** The first fix missed [a restored cluster that had restarted once more](restored-cluster-that-restarts-again-still-drops-events.md).

**Fixed later.** The IDs themselves were still used again, and a running session was not told if only its stream had restarted since the backup. IDs now begin at
[the time of day](../saved-marks.md) (`AColdBackup.HasNoIdUsedAgain`, `.DropsNoNewEvent...`).

**Found by** an independent tester of the operator's tools.
