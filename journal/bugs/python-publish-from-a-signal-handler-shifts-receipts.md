# Using a Python publisher from a signal handler gave receipts the wrong answers

**How it showed.** A feed published in a loop, and a timer's signal handler published heartbeats through the same publisher. Some refused events were
called saved, and as many saved ones refused. Three faults of the same kind came to light with it. A handler that waited for a receipt could leave
the interrupted `flush` waiting for ever. A handler that closed a session could be given the event that the interrupted read then returned too.
And a change that another thread made just as `close()` began was dropped in silence.

**Cause.** Each step looked at the channel and then acted on what it had seen. Python can run a signal handler, or another thread, between the two.

**Fix.** A step checks that the position in the queue has not moved, and makes no call between that check and its assignments. Loops over the refusals
go over copies. A blocking wait looks again four times a second. A change that the native client turns down because it is closing raises `Ended`.

**Test.** `check_that_a_signal_handler_may_use_a_publisher_at_any_point`, `check_that_a_signal_handler_that_closes_a_session_repeats_no_event` and `check_that_a_change_that_races_with_close_is_made_or_raises` among the Python cases.

**Cost.** A blocking call that waits wakes four times a second. If a handler reads a session in the middle of another read, that read may raise `RuntimeError`, and drops nothing.

**What failed.** Refusing nested calls would be simpler, but then closing a publisher from a handler of SIGTERM would fail now and then.

**Found by** an independent tester of the clients.
