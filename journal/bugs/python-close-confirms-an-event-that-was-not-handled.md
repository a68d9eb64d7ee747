# Python's `close()` confirmed an event whose handling had failed

**How it showed.** The body of a `for` loop over a named session raised, and a `finally` block closed the session. Or a worker task was cancelled
while it handled an event, and the `async with` block around it ended normally. That event never came again.

**Cause.** Closing reads on, and reading confirms every checkpoint on its way, as if the application had asked for the next event.

**Fix.** [No way of closing confirms the last event taken](../success-is-never-inferred.md). The application says `confirm()`.

**Test.** `check_that_no_way_of_closing_confirms_the_last_event`, `check_that_a_caught_failure_keeps_its_event` and
`check_that_close_does_not_confirm_the_event_of_a_task_that_failed` among the Python cases.

**Cost.** A program that leaves its loop without `confirm()` gets a handled event again, and `close` raises `Ended` if a change waits behind it.

**What failed.** An earlier fix judged from exceptions and tasks whether the handling had failed, and could not see a failure that had been caught. At first `close()` too looked for an exception in flight, which missed an `except` block before the `finally`.
Never confirming the last event was then rejected, because without a `confirm()` a program that takes one event and leaves cleanly would get the same one in every
run, and a change that it made while handling that event would never be answered.
The first fix also took an exception that interrupted the next read for a failure, so `close(handle)` after Ctrl-C repeated an event that had been
handled (`check_that_close_repeats_no_event_after_an_interrupted_read`).
And it watched only the task that ran the read. Under `asyncio.wait_for` that is not the one that handles the event, so `close(handle)` still confirmed the
event of a cancelled worker.

**Found by** an independent tester of the clients.
