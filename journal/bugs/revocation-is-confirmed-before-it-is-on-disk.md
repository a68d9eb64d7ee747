# A revocation was confirmed before any broker had it on disk

**How it showed.** With disk writes of 60 ms, `weir tenant revoke` exited 0. Every process was killed at once, and etcd lost its data. After
the rebuild the revoked credential worked again.

**Cause.** etcd is rebuilt from the brokers' disks, but a broker confirmed a tenant's record as soon as it had it in memory.

**Fix.** The command asks each broker to confirm only once the record has been flushed.

**Test.** `StartedWithoutEtcd.ARevocationIsConfirmedOnlyOnceItIsOnTheDisk`.

**Cost.** `set` and `revoke` wait for one flush, and name a broker whose disk has stalled as unconfirmed. `refresh` has a new optional
field, `flushed`.

**What was left.** A caller that revoked the very credential it was using was not covered. That was [fixed later](revoking-the-credential-in-use-is-not-confirmed.md).

**Found by** an independent tester of the operator's tools.
