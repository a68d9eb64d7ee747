# The survey ran filters outside the crash guard

**How it showed.** By reading. With `when_full = "end-sessions"`, an edge compiles and runs the stored filters of absent sessions, to learn
what they are owed. A filter that crashed or hung it there would have been blamed on nobody, and so would have done the same to each broker
that took its group over.

**Cause.** Only open sessions could be named in a crash report.

**Fix.** The survey marks each filter that it compiles or runs with its session's name and group, and crash reports and the watch for hangs
read that mark too. A session that is suspected, or whose broker is reported to be stalled in it, is left out, even from a pass that has begun.
Long checks count towards the survey's share of a turn by their measured time.

**Test.** `RetentionTest.ACrashInTheSurveyWouldName...` and `RetentionTest.CompilingAFilterForTheSurveyIsAMarkedStep`.

**Cost.** Three stores for each check in the survey.

**Found by** a developer who was reading the code.

**Since then.** Closed: `when_full` is gone, and no session is ended for room. See [no-unsafe-modes](../no-unsafe-modes.md).
