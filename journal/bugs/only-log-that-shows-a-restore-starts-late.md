# A restore was hidden if the only log that showed it started late

**Partly replaced** by [timelines](../timelines.md), which have no verdicts.

**How it showed.** Everything was restored, but the holders of one session group started a day after the others, or after longer than the cluster had run before. Only that group's client had evidence. Sessions of other logs went on
under old filters, and were never told. The opposite happened too: if two holders went back to a cold backup that was less than a day old, everybody was told `data_lost`.

**Cause.** Whether a stream had started "with" the broken log was guessed from the times of their starts. By those alone the two cases are the same: the streams started some time between the log's last two starts.
They differ in whether the log was running after that.

**Fix.** That is now recorded, with no clock. Each start of a stream has a number above all earlier ones. A log's saved mark has the highest number that the log has run beside, and its next start keeps that as `last_seen`.
A break is the log's own only if a stream that has no later number is still running. A restore of everything takes the mark back too, so every stream's next start is later. If the mark is missing, the placement or the log's own last start gives
a lower number, which can only tell more clients.

Each other log must then choose which of its starts followed the restore. That is still the nearest in time, with two corrections. If none is near, it is the latest, and the log records that choice, or its next restart would tell everybody again.
And a start is passed over if the log did not run beside any later stream before its next one. The second mends a loss that this work found: a group that had restarted just before the backup, and started late after the restore, chose the earlier start, and did not tell the sessions that had been created since.

| Rejected | Why |
|---|---|
| The time of day in the mark | A restored machine's slow clock would hide the restore |
| The streams' start ids for numbers | They would have to rise from one stream to the next, so one wrong clock would spread to all |
| The time of the backup, from the log's own disk | A log that goes back to a cold backup has not seen the restart after it, so that false alarm would come at any age |
| Choose each log's start by the numbers alone | A stream that started just before the backup looks the same as one that started just after the restore, and the earlier choice loses in silence |

**What that broke.** A log's two holders could go back a second time, after a restore of everything that nobody had revealed. That break was rightly lone, and it then swallowed a late client's evidence of the first restore.
So a start now keeps where the start that it has lost began. A position from before that start, and beyond that point, shows that the lost start was a break too, and the verdict is made again with its `last_seen`.

**Test.** `LateNotice.AGroupThatStartsLongAfter...`, `.SoDoesOneThatStartsDaysAfterThem...`, `.ALateGroupThatHadRestarted...`, `.AGroupThatGoesBackASecondTime...`, `.SoDoesAStream`, `PartialRestore.OfTwoHoldersToARecentColdBackup...` and `tests/model/lone.pml`.
An unknown name that is opened without `create` still counts as lost there, whatever the verdict, since those two holders have session groups too. A review found that the runbook says so only of
an etcd that has lost writes, so `RestoreFaults.TwoHoldersThatGoBack...` stays as an expected failure.

**Cost.** Five more fields in a start, one in a mark and two in a placement. Every broker writes its marks once more after a stream starts, and a stream reads the other streams' placements before it starts.
If a log's holders are down while every stream restarts, and then go back, everybody is told, however long ago that restart was. So they are if the holders go back within five seconds of that restart.

**Found by** the developers, and by an independent test of the fixes for late notices.
