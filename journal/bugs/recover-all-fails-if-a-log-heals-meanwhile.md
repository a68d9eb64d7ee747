# `weir recover --all` fails if a log heals meanwhile

**Found by** an independent test of the operator's tools.

**How it showed.** A holder returned while the command ran, so its logs went on by themselves. The command exited 1 with "needs no recovery", although no log was left waiting.

**Cause.** It chose the logs once, and took every refused order for a failure.

**Fix.** If an order was refused, or a log had no whole copy, the command looks at the cluster again, and fails only for logs that still wait. `--site` does the same.
Judging by the refusal's code would not do: a log that has healed and an order that would destroy a better copy both give `invalid_request`.

**Test.** `test_all_succeeds_if_a_log_goes_on_by_itself_meanwhile` in `recover_command_test.py`.

**Cost.** One more check of the cluster, of up to 5 s, before the command fails.
