# A conflating session cannot close until it has read everything

**Found by** an independent test of the fixes to conflation. **Open.** No fix has been tried.

**How it showed.** `weir sub --conflate 100ms` was owed 240 MB of different keys, and got SIGTERM at its second event. It printed all 30,000 before it closed, which took 16 s. Without `--conflate` it printed 800. Nothing is lost.

**Cause, by reading.** Each pass of the look-ahead ends in `CatchUp::end_look_ahead`, which sets `is_ahead_of_sent` and resets the barrier. `ChangeCommitter::close_if_finished` waits while that is set or the session looks ahead, and so until the replay reaches the present.
[A replay](named-replay-cannot-close-until-it-has-read-everything.md) had the same symptom.

**Test.** `Conflating.ACloseStillWaitsForAWholeBacklogOfDifferentKeys` is expected to fail: the session gets all 3,000 events. Without conflation it gets 62, and the check passes.

**Cost.** None, since nothing is fixed.
