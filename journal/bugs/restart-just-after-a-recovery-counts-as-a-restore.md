# A restart just after one site's recovery counts as a restore of everything

**Open. Found by** an independent test of the fixes to restores. It is a regression of 0222e3bba, which is kept because the bug that it fixed was a silent loss.

**How it showed.** One site went back to a backup, and was recovered. `weir status` exited 0, and all brokers were restarted within one to three seconds. The other sites' sessions and sequenced names were then told `data_lost`, though they had lost nothing.

**Cause.** A break counts as one log's own only once the membership lists it so. Each broken log's start passes through the one slot `suspected_restore` in turn, at two writes each, and status does not wait for that.
After the restart no stream is left that ran through the break.

**To try.** Let one verdict record the running stream's start, and cover all earlier breaks.

**Test.** `RestoreFaults.OneSitesRecoveryStillCountsAsARestoreOfEverythingIfAllRestartAtOnce` is expected to fail. The issue does not show if the restart comes 15 s later.

**Cost.** None, since nothing is fixed.
