# A second `close` in Python succeeded though the first had dropped events

**How it showed.** While the brokers were paused, `Publisher.close(timeout=1)` raised `TimeoutError`. The program called it again, and that
returned normally. None of its 100 events was saved.

**Cause.** `close` disconnects however it ends, and on a channel that was disconnected it did nothing.

**Fix.** A channel remembers that a `close` was cut short, and every later one raises `Ended`. At first an asyncio `close` that was already
waiting for its turn behind a full window still succeeded, so it now checks once it has its turn. A `close` that was cancelled just as the last answer came
also let the next succeed, though an event had been refused. So one that leaves a refusal unreported counts as cut short too.

**Test.** `check_that_a_close_after_one_that_timed_out_is_no_success`, `check_that_a_close_which_waited_behind_a_cancelled_one_is_no_success`
and `check_that_a_close_which_is_cancelled_as_the_last_answer_comes_hides_no_refusal` in `tests/end_to_end/python_client/cases.py`.

**Cost.** A `with` block also raises as it ends, if a `close` inside it timed out.

**Found by** an independent tester of the clients, and the asyncio cases by two reviewers of the fix.
