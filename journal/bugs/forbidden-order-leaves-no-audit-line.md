# A forbidden order leaves no audit line

**How it showed.** A monitor tried to revoke a tenant. It was refused, and no broker logged that.

**Cause.** The right is checked at the question before the order, so the order is never sent.

**Fix.** None yet. Audit lines are never dropped, so lines that any tenant can cause need a limit of their own.

**Test.** `test_a_forbidden_order_is_logged` is expected to fail.

**Found by** an independent test of tenants.
