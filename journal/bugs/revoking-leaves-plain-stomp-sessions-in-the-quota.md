# Revoking leaves plain STOMP sessions in the quota

**How it showed.** After a credential was rotated, clients that reconnected with the new one got `quota_exceeded`.

**Cause.** The gateway deletes such a session with the credential that has just been revoked.

**Fix.** The session's name has the credential's id. Retention deletes an absent session of a gateway once that id is revoked, or its tenant may no longer subscribe.
Deleting it when its connection is closed would miss those whose gateway hears of the revocation before their edge.

**Test.** `test_a_revoked_credentials_plain_sessions_are_deleted`.

**Cost.** Such a name is nine bytes longer, and shows the id to whoever may list it.

**Found by** an independent test of the clients and tenants.
