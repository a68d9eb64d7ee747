# A caller that revoked its own credential took refusals for confirmations

**How it showed.** One broker's disk hung. An administrator revoked the very credential that it was using, and `weir tenant revoke` exited 0
though that broker had saved nothing. Such a caller also missed a broker that joined while the order was on its way.

**Cause.** After the change the caller could ask nothing. So the command used a list of brokers from before the change, and counted a refusal
as a confirmation. A refusal waits for no flush.

**Fix.** Before a change that could lock its caller out, the command makes a credential for the tenant `weir-temporary`, which may administer.
The caller still gives the order itself. The command confirms it with the temporary credential, and then revokes that. That last revocation needs no
confirmation, because the secret was only ever in the command's memory. No refusal counts as a confirmation any more.

**Test.** `test_revoking_the_credential_in_use_waits_for_the_disks` in `tests/end_to_end/slow_disk_test.py`, and
`test_revoking_the_credential_in_use_leaves_no_other_behind` in `tests/end_to_end/tenant_rights_test.py`. No test stages the broker that joins
for this caller. It now takes the path that [is tested for other callers](revoke-skips-a-broker-that-has-just-joined.md).

**Cost.** Such a change makes two more writes to etcd, and the tenant `weir-temporary` stays in `weir tenant list`. A command that is killed
leaves a credential there that nobody has. After 16 of those, such changes are refused until `weir tenant revoke weir-temporary` is run.

**What failed.** At first the order itself was given with the temporary credential, and so [outlived its caller's revocation](self-change-outlives-its-callers-revocation.md).

**What was rejected.** A temporary credential of the caller's own tenant would not outlast the loss of the right to administer. One of the
tenant `operator` would count as the credential that the operator must keep, so its last real one could be revoked.

**Found by** an independent tester of the operator's tools.
