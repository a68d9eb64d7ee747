# Exiting with success dropped queued events

**Found by** an independent test of the clients.

**How it showed.** `sys.exit(0)` inside `with weir.Publisher()` dropped its events in silence. So did closing a generator.

**Cause.** Any exception that left the block abandoned the publisher.

**Fix.** Those two close it, for up to 5 s. The first version had no limit, and an independent test showed that a standby then ignored SIGTERM.
A coroutine that is being closed cannot wait, so that and every other exception still abandon, with a warning that counts the
events.

**Test.** `check_that_exiting_with_success_saves_what_is_queued` in `tests/end_to_end/python_client/cases.py`.

**Cost.** Exiting may take 5 s longer. If that is not enough, the status is still 0, with the warning.
