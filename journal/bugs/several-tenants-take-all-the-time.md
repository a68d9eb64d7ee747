# Several tenants together could take all of a broker's time

**How it showed.** By reading. Each tenant could have a quarter of the time for loading filters and a quarter for matching, however many
tenants there were.

**Cause.** The shares were fixed, and nothing limited their sum. A tenant was also blamed for a turn that fell behind only if it had taken a
quarter of it, so five with costly filters could keep every session behind for ever.

**Fix.** All tenants together may have half of the time for compiling and indexing, and two seconds at once. Beyond that the busy ones divide
a single share (`SharedTime`). The extra wait does not count towards a session's time limit.
Tenants with costly filters that use up a turn together are all held to account, and have half of the time for matching between them. Tenants
with cheap filters are still never blamed: if they fill the turns, the broker has more events than it can serve.

**Test.** `SeveralTenants.*`, `ManyTenants.*` and `RetentionTest.TimeForWhichASessionWaitsBecauseOtherTenantsAreBusy...`.

**Cost.** If several tenants have over two seconds of filters to load at one broker, the rest takes twice as long. Honest tenants whose filters
take over 10,000 ns for each event can be unloaded if together they overload a broker for some seconds.

**What failed.** The first form of this fix [unloaded honest tenants for one burst](burst-unloads-every-costly-tenant.md), and
[let tenants escape their time limits](tenants-together-escape-their-time-limits.md).

**Found by** a developer who was reading the code.
