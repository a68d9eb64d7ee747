# A restart just after one site's recovery counted as a restore of everything

**How it showed.** One site went back to a backup, and was recovered. `weir status` exited 0, and all brokers were restarted within one to three seconds. The other sites' sessions and sequenced names were then told `data_lost`, though they had lost nothing.
It was a regression of 0222e3bba.

**Cause.** A break counted as one log's own only once the membership listed it so. Each broken log's start passed through the one slot `suspected_restore` in turn, at two writes each, and status did not wait for that.
After the restart no stream was left that had run through the break.

**Fix.** The start itself records the verdict, as `LogStart::is_lone`. Heartbeats say since which start the sender's streams have run, and a log that starts beside [a stream that has run since the log last did](only-log-that-shows-a-restore-starts-late.md) is in no restore of everything.
That is known before the break is, so it also holds if the loss comes to light only after everything has restarted. `weir recover` asks every broker, so its starts have the links for it. A holder that is linked to no such stream leaves the verdict to the membership, as before.

**Rejected.** One verdict in the membership for all earlier breaks would save writes, but the last log to be recovered would still race with the restart.

**Test.** `PartialRestore.OfOneSiteIsNoRestoreOfEverything...`.

**Cost.** A few bytes in each heartbeat of a stream's primary, and one more field in each start.

**Found by** an independent test of the fixes to restores.
