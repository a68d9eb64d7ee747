# One restore must be accepted twice

**Status: open.** Nothing is lost.

**How it shows.** A session is told `data_lost` for its group at once, and again for a stream after it has accepted that.

**Cause.** They are two gaps, and the backup's events lie between them.

**What failed.** Letting the session read on before it is told, as after a restore of snapshots, joined the two notices unless its own process was newer than the backup. But it was then
neither told nor served while any stream was down, so that was undone. That wait [has since been mended](session-in-doubt-waits-for-a-stream-that-is-down.md), but a process that runs through a cold backup is always newer than it.

**Why it stays.** Letting one acceptance cover the later gap would hide where the events are missing. An application that has fetched its state afresh would be given the backup's older events, and never the ones that followed.
Where no owed event lies between the two, one notice would do. That has not been built.

**Test.** `RestoreFaults.ASessionWhoseProcess...` and `.AnAbsentSessionIsStillToldTwice...` are expected to fail.

**Found by** an independent test of restores, which also found the fault of that attempt.

**Cost.** None, since nothing is fixed.
