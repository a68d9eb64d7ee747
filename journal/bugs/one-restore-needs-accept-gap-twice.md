# One restore must be accepted twice

**Status: open.** Nothing is lost.

**How it shows.** A session is told `data_lost` for its group at once, and again for a stream after it has accepted that.

**Cause.** They are two gaps, and the backup's events lie between them.

**What failed.** Letting the session read on before it is told, as after a restore of snapshots, joined the two notices unless its own process was newer than the backup. But it was then
neither told nor served while any stream was down, so that was undone.

**Test.** `RestoreFaults.ASessionWhoseProcess...` is expected to fail.

**Found by** an independent test of restores, which also found the fault of that attempt.
