# Claims depend on other tenants

**How it showed.** In the simulator, a tenant's claim differs once a rival has opened sessions.

**Cause.** One generator gives all tenants' claims. Two draws are mixed to hide its state, but nothing proves that they do.

**Fix.** None yet. No way to learn anything from it is known.

**Test.** `AClaim.StillDependsOnWhatOtherTenantsDo` is expected to fail.

**Found by** a review of the documents and the journal.
