# A cancelled deletion destroyed a later session

**Found by** an independent test of the clients.

**How it showed.** `asyncio.timeout` cancelled a `delete_session` during an outage. The program deleted the session again and made it anew, and the cancelled
call then deleted that one, with its events.

**Cause.** The call ran in a thread, which a cancellation does not stop.

**Fix.** No native call waits any more. A deletion or a listing is an object with a file descriptor, which Python waits for and abandons however the wait ends.
Ctrl-C now interrupts both too, which it did not.

**Test.** `check_that_a_cancelled_deletion_hangs_up` in `tests/end_to_end/python_client/cases.py`.

**Cost.** C++ gains `Client::begin_deleting_session`.
