# A conflating session's close times out after a full queue was sent

**Found by** an independent test of the fixes to conflation.

**How it showed.** A session was owed 32 MiB without keys, and then over 2 s of replay of a few keys. An earlier conflating process had run since those were published. On SIGTERM, `weir sub --conflate` said that the session could not be closed, and exited 1. The next process got 2 to 90 events again.

**Cause, by reading.** Once a full queue has been sent, a close must send the rest too. `ChangeCommitter::close_if_finished` waits for the replay to show that the earlier process had no later values. Nothing is delivered meanwhile, so `weir sub` gives up after 2 s.

The wait came with [an earlier fix](conflating-session-repeats-its-backlog-after-a-close.md), which stays: without it the command exits 0, and all 14,848 events repeat.

**Fix.** A full queue is now sent [between two entries](conflating-session-cannot-close-until-it-has-read-everything.md), so a later close need not send the rest.

**Test.** `Conflating.ACloseAfterAnOverflowDoesNotWaitForTheReplayOfAFewKeys` counts what is replayed before the close ends. It failed before the fix.

**Cost.** That of the other fix.
