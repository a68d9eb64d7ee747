# Python's `close(handle)` took its handler's error for success

**How it showed.** A handler that was given to `close` changed a filter, which a closing session refuses. `close` returned normally without
having closed, and the next process got duplicates.

**Cause.** The handler's `Ended("closed")` was caught by the clause that waits for the session's own.

**Fix.** That error counts as success only once the session itself has ended. Otherwise it reaches the caller, as any other error of the
handler does.

**Test.** `check_that_close_does_not_take_its_handlers_error_for_success` among the Python cases.

**Cost.** None.

**Found by** an independent tester of the clients.
