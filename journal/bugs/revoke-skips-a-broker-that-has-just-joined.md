# A revocation was not confirmed by a broker that had just joined

**How it showed.** The broker that `weir tenant revoke` asked had been cut off from etcd while another joined. The command said that the
change was in force at every broker. The new broker, now cut off in its turn, went on delivering to the revoked credential.

**Cause.** The command took its list of brokers from its server's cache, before it made the change.

**Fix.** It reads the list from etcd after the change is saved. A broker that joins later can only read the new record.

**Test.** `test_the_brokers_that_must_confirm_are_read_from_etcd_after_the_change` in `tests/end_to_end/client_commands_test.py`.

**Cost.** The command exits 1 if etcd fails just after the change.

**What was left.** A caller that revoked the very credential it was using was not covered. That was [fixed later](revoking-the-credential-in-use-is-not-confirmed.md).

**Found by** an independent tester of the operator's tools.
