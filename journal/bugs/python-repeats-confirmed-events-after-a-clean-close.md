# Confirmed events came again after a clean close

**Found by** an independent test of the clients.

**How it showed.** A Python program that took five events of a backlog, confirmed them and closed got the same five in every run. `weir sub --count` did the
same.

**Cause.** Brokers stored progress only at their own checkpoints.

**Fix.** The library keeps a bookmark for each named session, and `Session::stop` stores it. [The design](../exact-positions.md) has the options.

**Test.** `ConfirmingEachEvent.*`, and `test_after_a_clean_close_the_next_process_gets_exactly_the_rest` in `tests/end_to_end/client_rules.py`.

**Cost.** Such a close waits for a broker, and fails if the bookmark cannot be saved. The session's record keeps a line for each publisher until its next
change, up to 1 MiB.
