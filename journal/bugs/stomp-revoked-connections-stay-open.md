# Idle STOMP connections survived the revocation of their credential

**How it showed.** A thief's idle connections stayed open after the revocation, and kept the tenant's share of the gateway from
its new credential.

**Cause.** A connection heard of a revocation only through its native clients, and an idle one has no native connection.

**Fix.** Once a second the gateway asks its broker about each credential that is in use (`CredentialWatch`), and ends the
connections of one that is no longer valid.

**Test.** `test_the_port_needs_tls_and_the_passcode_is_the_credential_of_a_tenant` in `tests/end_to_end/stomp_test.py` now has
an idle connection too.

**Cost.** One hash a second for each credential, however many connections use it.

**Found by** the independent review of `6f17164`.
