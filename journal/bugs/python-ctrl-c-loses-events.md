# Ctrl-C made a Python session drop events

**How it showed.** A program that caught `KeyboardInterrupt` and closed its session cleanly lost a fifth of 720,000
events over twelve runs.

**Cause.** Python runs signal handlers as a native call returns. The call that emptied the native queue returned a whole
batch, the exception discarded it, and the next checkpoint confirmed it.

**Fix.** Notifications stay in the native queue, and Python only looks at the one at its position. One assignment moves
the position on, and no call comes between that and the return to the application. An event whose handler raises, or is
cancelled, is put back.

**Test.** In `tests/end_to_end/python_client/cases.py`, `check_that_an_interrupt_at_any_point_drops_no_event` raises at
each place where a signal handler can run, and `check_that_an_event_whose_handler_fails_comes_again` covers handlers.

**Cost.** There is one native call for each event, where there was one for each batch. A handler of `flush` or `close`
that raises now gets the same event again. An interrupt in the application's own code, after it was given an event, is
still the application's to deal with.

**Found by** the independent review of `6f17164`.
