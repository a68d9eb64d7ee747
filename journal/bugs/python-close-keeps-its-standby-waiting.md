# Python's close kept a standby waiting

**Found by** an independent test of the clients.

**How it showed.** After a clean close the standby got the name only half a second later, as after a kill.

**Cause.** Python flushed and then abandoned, so the broker seldom got a Close.

**Fix.** It uses the native close.

**Test.** `check_that_a_publisher_tells_its_broker_that_it_closes` in `tests/end_to_end/python_client/cases.py`.

**Cost.** None.
