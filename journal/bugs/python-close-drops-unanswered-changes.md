# Python's `close()` dropped a change in silence

**How it showed.** A program resumed a session that had an unread event, subscribed, and left its `with` block. No error was raised, and the
subscription was never made.

**Cause.** A change takes effect only once the events before it have been handled. Without a handler, `close()` stopped at the first event,
whatever was unanswered.

**Fix.** It raises `Ended` in that case, in the blocking client and with asyncio.

**Test.** `check_that_close_tells_of_a_change_that_it_leaves_unanswered` among the Python cases.

**Cost.** A program that leaves a session early may now see that exception.

**Found by** an independent tester of the clients.
