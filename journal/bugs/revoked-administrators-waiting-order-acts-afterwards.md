# A revoked administrator's waiting order acted afterwards

**How it showed.** A widening waited for a stream. Its sender was revoked meanwhile, and the order then changed a tenant's entitlement and rights.

**Cause.** The sender's right was checked only when the order arrived.

**Fix.** The broker notes the sender in the order. `check_sender` tests its credential and its right again wherever the order's lifetime is tested, which is
just before it acts.

**Test.** `TenantTerms.AnOrderThatWaitsDoesNotActOnceItsSenderIsRevoked`.

**Cost.** None.

**Found by** an independent test of tenants.
