# Ctrl-C did not interrupt a listing or a deletion

**Found by** an independent test of the clients.

**How it showed.** Python's `subscriptions()` and `delete_session()` ignored SIGINT until their timeouts ran out.

**Cause.** They waited in native code.

**Fix.** They wait in Python, by [the same change](python-cancelled-deletion-destroys-a-later-session.md) that lets them be cancelled.

**Test.** `check_that_a_cancelled_deletion_hangs_up` in `tests/end_to_end/python_client/cases.py` covers the shared code. No test sends the signal.

**Cost.** None.
