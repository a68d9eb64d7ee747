# A retired broker accepted a revoked credential

**How it showed.** A retired broker was still running, and could not reach etcd. `weir tenant revoke` exited 0, and the credential could
still administer at that broker.

**Cause.** The command asked only the brokers that were not retired to confirm the change.

**Fix.** It first finds out which retired brokers still answer, and then needs their confirmation too. One that the command cannot reach is
taken to have been stopped.

**Test.** `test_a_retired_broker_that_still_runs_must_confirm_a_revocation` in `tests/end_to_end/client_commands_test.py`.

**Cost.** `weir tenant set` and `revoke` take 3 s longer once a retired broker has been stopped.

**Found by** an independent tester of the operator's tools.
