# Python's `close()` confirmed an event whose handling had failed

**How it showed.** The body of a `for` loop over a named session raised, and a `finally` block closed the session. Or a worker task was cancelled
while it handled an event, and the `async with` block around it ended normally. That event never came again.

**Cause.** Closing reads on, and reading confirms every checkpoint on its way, as if the application had asked for the next event.

**Fix.** `close()` without a handler first puts the event back. So does the end of a `with` block, unless the thread or task that took the event leaves it
normally. `close(handle)` does so if an exception raised since then is being handled, or if that task has been cancelled or has raised. The
[client's README](../../clients/python/README.md#sessions) has the cases. An exception that the application has caught and left behind cannot be seen,
so `close(handle)` or a normal end of the block then confirms the event, just as reading on does (`check_that_a_caught_failure...`, which is expected to fail).

**Test.** `check_that_close_confirms_the_last_event_unless_its_handling_failed` and `check_that_close_does_not_confirm_the_event_of_a_task_that_failed` among the Python cases.

**Cost.** In those cases an event that was in fact handled comes again, and `close()` without a handler raises `Ended` if a change waits behind it.
Each event costs one more small object.

**What failed.** At first `close()` too looked for an exception in flight, which missed an `except` block before the `finally`.
Never confirming the last event would be simpler. But a program that takes one event and leaves cleanly would get the same one in every
run, and a change that it made while handling that event would never be answered.
The first fix also took an exception that interrupted the next read for a failure, so `close(handle)` after Ctrl-C repeated an event that had been
handled (`check_that_close_repeats_no_event_after_an_interrupted_read`).
And it watched only the task that ran the read. Under `asyncio.wait_for` that is not the one that handles the event, so `close(handle)` still confirmed the
event of a cancelled worker (`check_that_close_sees_the_failure_of_a_task_that_read_through_wait_for`). The reads of `weir.aio.Session` are therefore plain functions
that note their caller and return a coroutine.

**Found by** an independent tester of the clients.
