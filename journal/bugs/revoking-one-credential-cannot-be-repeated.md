# A revocation of one credential could not be repeated

**How it showed.** `weir tenant revoke TENANT ID` exited 1 because a broker was down. Given again with all brokers up, it said that the tenant
had no such credential, and asked no broker to confirm. So it could never exit 0.

**Cause.** A tenant's record did not tell a credential that had been revoked from a mistyped ID, which must be refused.

**Fix.** The record keeps the IDs of the last 64 credentials that were revoked. Revoking one of those again succeeds, and is confirmed as usual.

**Test.** `test_the_command_that_revokes_one_credential_may_be_given_again` in `tests/end_to_end/orders_test.py`.

**Cost.** The record has a new optional field, `revoked_ids`, of up to 640 bytes. An ID that is older, or that an earlier build revoked, is
still refused. `weir tenant set TENANT`, without options, has the brokers confirm the record as it is.

**Found by** an independent tester of the operator's tools.
