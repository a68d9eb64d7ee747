# A retired broker accepted a revoked credential

**How it showed.** A retired broker was still running, and could not reach etcd. `weir tenant revoke` exited 0, and the credential could
still administer at that broker.

**Cause.** The command asked only the brokers that were not retired to confirm the change.

**Fix.** It first finds out which retired brokers' addresses still take a connection, and then needs their confirmation too. One that the
command cannot connect to is taken to have been stopped.

**Test.** `test_a_retired_broker_that_still_runs_must_confirm_a_revocation` in `tests/end_to_end/client_commands_test.py`, and
`test_a_retired_broker_counts_as_stopped_only_if_nothing_listens_at_its_address` in `tests/end_to_end/tenant_rights_test.py`.

**Cost.** `weir tenant set` and `revoke` take 3 s longer once a retired broker's machine is off. If another program listens at its address,
they save the change but exit 1.

**What failed.** The first fix asked each retired broker a question, after the change. It took a broker for stopped if that was paused, or
could not check the caller's new credential during a rotation. And a caller who revoked its own credential could be told of a failure.

**Since closed by a rule.** No address is probed or matched any more. A retired or replaced machine is unconfirmed until it confirms, or until
`weir drain BROKER --stopped` has recorded that it is off. See [founding.md](../founding.md).

**Found by** an independent tester of the operator's tools. A reviewer of the fix found what the first fix missed.
