# A session was silently made anew if only a feed revealed the restore

**How it showed.** A publisher was told `data_lost` after a restore. An absent session that was newer than the backup then started afresh with no error.

**Cause.** Only a session group's break marked names as lost.

**Fix.** A stream's break does too, unless some stream has stayed up, which shows that not everything was restored. A session that had no filter in the backup
meets no gap, so it is told when it is next opened, while names are lost.

**What failed.** At first any later start of the other streams counted, so a plain restart after one stream's break marked names as lost (`PartialRestore.OfOneStreamLosesNoNames...`).
Starts are now paired by their times of day, so this rests on the clocks.

**Later.** [Every group now logs a break](noticed-restore-is-hidden-by-the-logs-that-no-running-client-used.md), which tells sessions with filters too.

**Test.** `Restore.ThatOnlyAPublisherShows...` and `Restore.ThatOnlyAStreamShows...`.

**Cost.** As [for a group](session-lost-in-a-noticed-restore-is-silently-made-anew.md).

**Found by** an independent test of the fixes to restores.
