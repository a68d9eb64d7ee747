# A Python standby no longer exited on SIGTERM

**How it showed.** A standby whose signal handler called `sys.exit(0)` waited until its holder had passed its events. No release
had this bug.

**Cause.** [An earlier fix](python-exit-0-inside-with-drops-queued-events.md) made such an exit close the publisher, with no time
limit.

**Fix.** It waits up to 5 s, and then logs how many events may not be saved.

**Test.** `check_that_exiting_gives_up_with_a_warning_if_nobody_answers`.

**Cost.** None.

**Found by** an independent test of that fix.
