# A backup that kept declining stalled its log

**How it showed.** It was found by reading. A log acknowledged nothing for as long as its backup was linked but declined every invitation,
although other brokers could have taken its place.

**Cause.** A primary looked for a replacement only if it could not reach its backup.

**Fix.** After twice `heartbeat_timeout` of declining, the primary invites a learner as it would for a backup that is out of reach, and logs
`backup_passed_over`. It goes back to the backup if etcd does not answer, or if the learner takes long.

**Test.** `Learner.ReplacesABackupThatIsLinkedButKeepsDeclining`.

**Cost.** A backup that would have accepted a moment later is replaced, and its history is copied.

**Found by** a developer who was reading the code.
