# A revocation took a running broker for its own former machine

**How it showed.** On a real cluster, a broker's IP address in the inventory was changed to the host name of the same machine. From then on
`weir tenant revoke` exited 1, and named the broker's former address as unconfirmed. Nothing could clear that.

**Cause.** [The search for replaced machines](replaced-machine-accepts-a-revoked-credential.md) compared addresses as text. What listened
at the former address was the broker itself.

**Fix.** The command looks up both addresses, and passes over a former one that leads to the present one.

**Test.** `test_a_machine_whose_address_is_only_written_differently_is_no_former_machine` in `tests/end_to_end/client_commands_test.py`.

**Cost.** Each of `former_machines` has a new field, `present_peer`.

**What is left.** A broker that listens on all of its machine's addresses is still named if it has moved from one of them to another, for as
long as the machine keeps the first. The change is in force all the same. The command only connects to the former address, and does not ask
who listens there. `test_a_broker_that_listens_on_all_addresses...` shows this, and is expected to fail.

**Found by** an independent tester of the fix for replaced machines.
