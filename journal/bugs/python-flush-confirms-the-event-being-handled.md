# Python's flush confirms the event that is being handled

**Found by** an independent test of the clients.

**How it showed.** A program took an event, modified a filter, called `flush` and then raised an exception. The next process did not get that event.

**Cause.** `flush` is one of the ways of reading on, and reading on confirms the event that was taken last.

**Fix.** None. A change is logged together with the progress before it, so its answer cannot come until that event is confirmed. `flush` could only raise an error instead, which would stop every
program that handles an event, moves a filter and flushes, as the manual of 0.2.0 allows. The manual now says to finish with the event first.

**Test.** `check_that_an_event_is_confirmed_only_once_it_is_handled` in `tests/end_to_end/python_client/cases.py` relies on the present behaviour.

**Cost.** None, since only the manual changed.
