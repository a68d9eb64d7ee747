# Replaced brokers advised emptying the last copies

**How it showed.** Both holders of a stream were replaced at new addresses. The old machines were started again, and exited with the advice to empty their folders, which had the only copies.

**Cause.** The advice was the same whatever the folder held.

**Fix.** The message and the runbook say to keep the folder, and how its data comes back: the present holder of the name is started on a copy of it.

**Test.** `test_replaced_brokers_advise_keeping_their_folders_and_those_bring_a_log_back`, which follows the advice and gets the event.

**Cost.** None.

**Found by** an independent test of the operator's tools.
