# The asyncio publisher reordered calls

**How it showed.** Tasks that called `publish()` in order had every 64th event delivered last.

**Cause.** Every 64th call yielded to the loop before it queued its event, and calls that waited for room were woken in
the order of a set.

**Fix.** `publish()`, and the start of `flush()` and `close()`, go through one first come, first served lock.

**Test.** In `tests/end_to_end/python_client/cases.py`, `check_that_the_calls_of_tasks_take_effect_in_the_order_made`.

**Cost.** Calls that have had to queue take one turn of the loop each.

**Found by** the independent review of `6f17164`.
