# After both holders of a stream were restored from backups, new events were dropped in silence

**How it showed.** All of a site's data folders were restored from backups, which lacked three acknowledged events. Nobody was told of that. The
publisher's next events were given the same IDs again, so a connected subscriber dropped them as repeats, though their holders never failed.

**Cause.** Two restarted holders go on from the longer copy, and cannot tell that both are old. IDs were skipped only for a name that the copy
had, and only by a million. The primary also took a reader's offset from beyond the end of an epoch for the trace of a harmless power cut.

**Fix.** There are three rules.

- The placement counts the times that a log has gone on from disks alone. Each new process of a publisher begins above that count times
  2<sup>38</sup>. This needs no evidence of a loss.
- The placement says since which epoch all primaries have let out only what was on both disks. A reader's offset from such an epoch that is not in
  the log proves that acknowledged entries are gone. The primary logs `saved_entries_missing`, and records the gap in the log. Every session that
  comes to that place, then or later, ends with `data_lost`. Sessions that subscribed after the recovery are not affected.
- A running publisher or session that has had more answers than its log records, under the same claim, ends with `data_lost`. The publisher used to
  be told `fenced`, and the session nothing.

**Test.** Every `BothDisksAreOld`. One of them, and `TrapOfALostDisk.*`, show that nobody is told of a loss where events may be delivered before they are saved.

**Cost.** After both holders of a stream have restarted, its earlier readers wait one `heartbeat_timeout` more, but at most 5 s (without that limit `test_the_greatest_values_work` failed), so that any of them that knows of a
gap can say so first. IDs then have twelve digits or more, which take up to five more bytes in each event. The placement has three new fields,
and `Progress` and `EventsLost` one each. An earlier build cannot read the snapshot of a stream that has recorded a gap.

**Fixed later.** A session was not told if the evidence came too late or not at all. An absent session whose own group went back resumed with its older filters, and a
running one that it lacked was told `session_deleted`. IDs could repeat after 2<sup>38</sup> events or 1,022 recoveries. [The saved mark and the ID floor](../saved-marks.md) closed those.

**What failed.** To tell a running session `data_lost` in the place of `session_deleted`, Opened gave it a saved offset of its group, which its next Open quoted, and the
placement said from which entry the recovery had gone on. That gave the right answer for both a lost and a deleted session. But a group's offsets count every tenant's
entries, so a tenant could watch its rivals (three tests of `ASpyCannotSee` failed), and the change was undone. The offset would have to be encrypted and authenticated,
or be counted for each tenant. The epoch alone is not enough, since the backups and the session's Open are usually of the same one.

**What was rejected.** Ending every session when the evidence arrives would leave nobody out. But it may arrive days later, with a session that was away, and
would then end sessions that have missed nothing.

**Found by** an independent tester of the operator's tools.
