# Python's flush() hid refusals

**How it showed.** Of 101 refused events the program waited for one. `flush()` and `close()` then returned as if the
rest were saved.

**Cause.** Only the first refusal was kept, and it was forgotten once `wait()` had raised it.

**Fix.** The publisher keeps every refusal that has not been raised (`_refusals.py`). A flush raises the first among the
events that it waited for, and flushes that overlap all raise. Of the refusals whose receipts the program has dropped,
only the first and last are kept.

**Test.** In `tests/end_to_end/python_client/cases.py`,
`check_that_flush_raises_exactly_if_wait_has_left_a_refusal_untold`.

**Cost.** A little memory for each refused receipt that the program still holds.

**Found by** the independent review of `6f17164`.
