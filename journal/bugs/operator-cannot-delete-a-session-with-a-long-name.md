# The operator could not delete a tenant's session that had a long name

**How it showed.** A tenant left behind a session with a name of 128 bytes. The disks filled and all publishing was refused, and
`weir session delete TENANT/NAME` failed with `invalid_name`.

**Cause.** The client and the broker both applied the limit on a name's length to the whole of TENANT/NAME.

**Fix.** When an administrator deletes by TENANT/NAME, the broker checks each part against its own limit. The client lets such a deletion through.

**Test.** `test_the_operator_can_delete_a_session_with_the_longest_name` in `tests/end_to_end/tenant_rights_test.py`.

**Cost.** None.

**Found by** an independent tester of the operator's tools.
