# Python's `close(handle)` repeated an event if the next read never began

**How it showed.** A task handles an event from a `weir.aio.Session`, and asks for the next with `asyncio.create_task(session.next_event())` or with `asyncio.wait_for`
and a timeout of 0. It is cancelled before that read starts. `close(handle)` then gives the handled event to `handle` again. Nothing is lost.
The tester saw no repeat with a plain `await`, with `asyncio.timeout`, or with `asyncio.wait_for` and a longer timeout.

**Cause.** An event counts as handled once the next read begins, and a coroutine that is cancelled before it starts runs none of its code. The client sees only that the
task which took the event was cancelled, and [takes that for a failure to handle it](python-close-confirms-an-event-that-was-not-handled.md).

**What failed.** Counting the event as handled when `next_event()` is called cures the repeat. But it loses the event of a task that prepares its next read first, and is cancelled
while it handles that event (`check_that_a_read_that_never_began_does_not_confirm_an_unhandled_event`). In both cases the client sees a read that was made and never
started, and a cancelled task. A repeat is the lesser harm.

**Fix.** [Closing never gives a handler an event that was taken](../success-is-never-inferred.md). It goes to the next process, unless `confirm()` was called.

**Test.** `check_that_close_repeats_no_event_after_a_read_that_never_began` in `tests/end_to_end/python_client/cases.py`.

**Cost.** None.

**Found by** an independent tester of the fixes.
