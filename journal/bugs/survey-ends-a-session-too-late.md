# The survey of a backlog delayed the ending of a session, and publishes were refused

**How it showed.** With `when_full = "end-sessions"`, `test_the_oldest_absent_session_is_named_and_then_ended...` in
`retention_test.py` failed once on a busy machine, because a publish was refused. That failure did not come again. But in 18
further runs the session was ended at 1.22 to 1.60 times the stream's budget, against 1.13 to 1.31 in three runs before the survey
was added, and publishes are refused at twice the budget or sooner.

**Cause.** A session is ended only once the survey has read up to where the stream asked for that. The survey took a few
milliseconds, but its result was looked at only in the next round.

**Fix.** Sessions are judged as soon as a pass ends (`Retention::end_those_surveyed`). In 36 runs the session was then ended at
1.04 to 1.31 times the budget. The end-to-end test is unchanged.

**Test.** `RetentionTest.ASessionIsEndedForRoomInTheRoundInWhichItsStreamAsks`.

**Cost.** None.

**Found by** an end-to-end test on a busy machine.

**Since then.** Closed: `when_full` is gone, and no session is ended for room. See [no-unsafe-modes](../no-unsafe-modes.md).
