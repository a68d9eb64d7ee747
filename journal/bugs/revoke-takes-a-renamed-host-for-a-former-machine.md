# A revocation took a running broker for its own former machine

**How it showed.** On a real cluster, a broker's IP address in the inventory was changed to the host name of the same machine. From then on
`weir tenant revoke` exited 1, and named the broker's former address as unconfirmed. Nothing could clear that.

**Cause.** [The search for replaced machines](replaced-machine-accepts-a-revoked-credential.md) compared addresses as text. What listened
at the former address was the broker itself.

**Fix.** The command looks up both addresses, and passes over a former one that leads to the present one.

A broker that listens on all of its machine's addresses, and had moved from one of them to another, was still named. Such a broker now reports the
addresses that its interfaces have. If something listens at a former address, the command asks the broker, and passes over an address that is its own.

**Test.** `test_a_machine_whose_address_is_only_written_differently_is_no_former_machine` in `tests/end_to_end/client_commands_test.py`, and
`test_a_broker_that_moves_within_its_machine_confirms_a_revocation` in `tests/end_to_end/hosts_test.py`.

**Cost.** Each of `former_machines` has a new field, `present_peer`. A secure broker that listens on all addresses lists its interfaces for each report,
in the new field `peer_addresses`. The command trusts that two machines do not have one address at once.

**What is left.** The command still names an address that reaches the broker through address translation, or over IPv4 if the broker listens on `::`.
`test_an_address_that_is_translated...` and `Listening.DoesNotYetList...` show this, and are expected to fail.

**What was rejected.** Asking the listener at the former address who it is cannot work, because a broker's certificate names only its present host.

**Since closed by a rule.** No address is probed or matched any more. A retired or replaced machine is unconfirmed until it confirms, or until
`weir drain BROKER --stopped` has recorded that it is off. See [founding.md](../founding.md).

**Found by** an independent tester of the fix for replaced machines.
