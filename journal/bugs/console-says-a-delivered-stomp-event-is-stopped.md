# The console said that an event which it had received would not be delivered

**How it showed.** The console's trial filter was `symbol = '7203'`, and a STOMP client sent `symbol:7203`. A click on the event said that
no filter accepts it.

**Cause.** Such a header is both a number and a string, and the page was given only the number to ask about.

**Fix.** The page is given both values and shows the first. The console's `explain` reads a name that is repeated at once as the attribute's
second value.

**Test.** `test_an_event_from_stomp_is_explained_with_both_values_of_a_header` in `tests/end_to_end/console_test.py`.

**Cost.** None.

**Found by** an independent tester of the clients.
