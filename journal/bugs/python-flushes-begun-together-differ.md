# Of two flushes that were begun together, only one raised a refusal

**How it showed.** `check_that_the_calls_of_tasks_take_effect_in_the_order_made` failed once on a busy machine. Two asyncio tasks flushed and closed one publisher together,
and the close returned normally although an event had been refused.

**Cause.** Flushes that overlap all raise. But if the refusal had come already, the first flush ended without ever giving way to the event loop, so the second began only after it.

**Fix.** An asyncio flush always gives way once. The test that failed is unchanged.

**Test.** `check_that_flushes_begun_together_all_raise...` in `tests/end_to_end/python_client/cases.py`.

**Cost.** One turn of the event loop for each flush.

**Found by** the end-to-end tests on a starved machine.
