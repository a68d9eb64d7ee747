# A tenant without the right to subscribe read its filters

**How it showed.** After `subscribe` had been taken from it, a tenant could still list, show and explain its sessions.

**Cause.** `check_right` let every caller ask those questions, because they confine themselves to the caller's own sessions.

**Fix.** They take the right to subscribe or to administer. A monitor may still list sessions.

**Test.** `Administration.test_only_a_tenant_that_may_subscribe_asks_about_its_sessions`.

**Cost.** None.

**Found by** an independent test of tenants.
