# An unconfirmed checkpoint kept closed sessions in memory

**How it showed.** A tenant left one checkpoint unconfirmed, and then opened sessions, changed them and closed them, over and
over. The broker grew by 700 KiB each time, and the tenant was charged nothing.

**Cause.** Each item of a checkpoint refers to its session, and nothing removed the items of a session that had ended. The session
also kept the whole allocation of its list of changes and of its table of subscriptions.

**Fix.** Items of ended sessions are swept out as new ones are added, and so are the checkpoints that are left empty. Every item
counts in its tenant's weight until it is dropped. A session gives back the room of changes and subscriptions that it no longer
has, when it stops and also while it lives. So does its record, at the primary and the backup, where the text of removed filters
used to stay until its block filled.

**Test.** `CheckpointsTest.AnUnconfirmedCheckpointDoesNotKeepSessionsThatHaveEnded` and
`ChangePipelineTest.ASessionKeepsNoRoomForWhatItNoLongerHas`.

**Cost.** A constant amount of work for each item, which was not measured. No format changes.

**Found by** the independent review of `6f17164`.
