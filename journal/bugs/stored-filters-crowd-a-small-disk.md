# Stored filters crowded a small disk, and publishes were refused

**How it showed.** The reproduction of [a tenant that escaped its time limit](subscriber-that-is-never-at-fault-fills-disks.md) failed in
about one run of five. In the failure that was examined, the session had been loaded at once and was live, so it held nothing back. Still
one or two publishes in a hundred were refused with `disk_full`, for as long as the run lasted, and logs moved away and back every five seconds or so.

**Cause.** Its 30 MB of selectors took half of the 64 MiB that each of its two holders might use. A session group's entries keep their segments in use until its next snapshot,
which was written after each 15 MB of events. The old snapshot, those events and the new snapshot together were over the limit, so the broker was full for a moment every time.
On a real disk the new snapshot even counted twice, since the room that is kept for it was still subtracted while it was being written there.

With more filters than that, the events filled the broker before a snapshot was due. Publishes were then refused, so none ever became due.

**Fix.** A snapshot that is being written does not count against what a broker has to spare, since what it replaces is about to be freed (`RewriteCredit`). On a disk, only as much as the last snapshot is excused. That lasts for
three `watermark_interval`s more, in which the disk reports the space that was freed. And a snapshot is due as soon as the segments since the last one take as much as is still spare.

**Test.** `CrowdedBrokers.RefuseNoPublishWhileTheyWriteTheFiltersAgain`, with filters that take 45%, 60% and 75% of `retention_bytes` or of a disk's room. Four of its six cases
failed before. The reproduction passed six runs of six without a refusal, including one in which the session stayed live.

**What failed.** At first only as much as the last snapshot was excused under `retention_bytes` too. A script that publishes right after storing the filters then still had refusals in its first two seconds, while the first large snapshot was written.
It next had them after four seconds, in 11 runs of 15. The filters were then in the journal twice, and the rule that asks for a snapshot went by a reserve that was four times the limit.

**What is left.** In 4 of 12 short runs of that script, publishes were refused once, for 0.7 s, just after the filters had been stored. Those were the runs that stored them fastest. The likely cause is that
changes which arrive while a snapshot is written are in it twice, until the next one. `tests/known_issues/stored-filters-crowd-a-small-disk` shows it, as an expected failure.

**Cost.** A journal can exceed `retention_bytes` by the size of its snapshots while they are being replaced, with publishes still accepted. A broker with little to spare writes a large snapshot up to four
times as often. Filters that do not fit twice on a disk still fill it.

**Found by** the developers, who traced a failure of that reproduction.
