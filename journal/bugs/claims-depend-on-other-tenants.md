# Claims depend on other tenants

**How it showed.** In the simulator, a tenant's claim differed once a rival had opened sessions.

**Cause.** One generator gave all tenants' claims. Two draws were mixed to hide its state, but nothing proved that they did.

**Fix.** Each tenant has a generator of its own at each broker, seeded with the SHA-256 of the broker's seed and the tenant's name.

**Test.** `AClaim.DoesNotDependOnWhatOtherTenantsDo`. `ASpyCannotSee.*` now compare whole claims too.

**Cost.** 2.5 KB at a broker for each tenant that opens a name there.

**Found by** a review of the documents and the journal.
