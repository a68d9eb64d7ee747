# Revoking leaves plain STOMP sessions in the quota

**How it showed.** After a credential was rotated, clients that reconnected with the new one got `quota_exceeded`.

**Cause.** By reading, the gateway deletes such a session with the credential that has just been revoked.

**Fix.** None yet.

**Test.** None yet.

**Cost.** None.

**Found by** an independent test of the clients and tenants.
