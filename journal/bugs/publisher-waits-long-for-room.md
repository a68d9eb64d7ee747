# A publisher waited for room for longer than the simulator allows

**How it showed.** In seeds 132008868 and 132018251 a publisher opened again while a small disk was exhausted. It was still waiting when the simulator's 30 s were up. Other publishers
were being refused with `disk_full` all that time. Neither seed reported a lost event or a wrong answer.

**Cause.** To open a publisher takes a log entry, so it waits for room. In the first seed a client was hoarding filters, so the disk probably stayed full [for that reason](simulator-expects-room-that-filters-have-taken.md).
In the second one broker was a second away, and why the disk stayed full has not been traced.

**Fix.** The stream says NoRoom, which needs no entry. A process that has never been open has sent no event, so its library can safely refuse them with `disk_full`. One that resumes, has a sequence or is a standby still waits.

**Test.** `SmallDisks.AnswerAPublisherThatOpensWhileTheyAreExhausted`.

**Cost.** One more frame in the client protocol.

**Found by** the simulator.

**An earlier, partial fix.** Such a publisher was released only when the disk was no longer *full*, though it had been held because the disk was *exhausted*. A snapshot can exhaust a disk for a few milliseconds.
`SmallDisks.DoNotKeepWritingTheSameSnapshotsWhileTheyAreFull` met that moment once entries had grown by their times. A publisher without a sequence is now released as soon as there is room to refuse it.
