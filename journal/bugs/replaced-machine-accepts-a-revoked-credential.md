# A replaced machine went on accepting a revoked credential

**How it showed.** A broker was cut off from its peers and from etcd, and was replaced at a new address. `weir tenant revoke` then exited 0,
and the old machine still gave its status report to the revoked credential. No event or change got through.

**Cause.** The command looked only at each broker's present address.

**Fix.** The reply to `membership` lists the addresses for peers that brokers have moved from. The command names each at which something
still listens as unconfirmed, and exits 1.

**Test.** `test_a_replaced_machine_that_still_runs_leaves_a_revocation_unconfirmed` in `tests/end_to_end/client_commands_test.py`.

**Cost.** The command takes up to 3 s longer if such an address is silent, and exits 1 for as long as an unrelated program listens there.
The reply has a new field, `former_machines`.

**What is left.** A machine that the command cannot connect to is taken for stopped, [as a retired broker
is](retired-broker-accepts-a-revoked-credential.md).

**Since closed by a rule.** No address is probed or matched any more. A retired or replaced machine is unconfirmed until it confirms, or until
`weir drain BROKER --stopped` has recorded that it is off. See [founding.md](../founding.md).

**Found by** an independent tester of the operator's tools.
