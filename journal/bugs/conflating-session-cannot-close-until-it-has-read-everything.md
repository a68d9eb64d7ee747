# A conflating session cannot close until it has read everything

**Found by** an independent test of the fixes to conflation.

**How it showed.** `weir sub --conflate 100ms` was owed 240 MB of different keys, and got SIGTERM at its second event. It printed all 30,000 before it closed, which took 16 s. Without `--conflate` it printed 800. Nothing is lost.

**Cause, by reading.** Each pass of the look-ahead ends in `CatchUp::end_look_ahead`, which sets `is_ahead_of_sent` and resets the barrier. `ChangeCommitter::close_if_finished` waits while that is set or the session looks ahead, and so until the replay reaches the present.
[A replay](named-replay-cannot-close-until-it-has-read-everything.md) had the same symptom.

The queue became full in the middle of an entry, and no offsets describe such a point.

**Fix.** A full queue now waits until its replay is between two entries. Offsets then say exactly what has been sent or queued. A pass that began there does not leave its session ahead of its offsets,
and a close ends the pass at once and leaves the queue to the next process. Checking between turns would not have done, since one turn can replay 16 MB.

**Test.** `Conflating.ACloseDoesNotWaitForAWholeBacklogOfDifferentKeys`. Before the fix the session got all 3,000 events.

**Cost.** A queue may exceed its limit by one step of a replay, which is 512 KiB or one entry. The limit for all of a tenant's queues still acts at once. A session that meets that one, or that has
just reconnected and so may be ahead of its offsets anyway, closes as slowly as before.
