# One refused change made Python's `Session.close` drop those behind it

**How it showed.** A session queued one malformed filter and 2,000 good ones, and closed. That raised `Refused`, which is about one request,
but only a few hundred of the others had been made.

**Cause.** The refusal left the loop that waits for the session to close, and the session was then abandoned.

**Fix.** The first refusal is kept, and raised once the session has closed.

**Test.** `check_that_close_makes_the_changes_behind_a_refused_one` in `tests/end_to_end/python_client/cases.py`.

**Cost.** None.

**Found by** an independent tester of the clients.
