# Several tenants together could take all of a broker's time

**How it showed.** By reading. Each tenant could have a quarter of the time for loading filters and a quarter for matching, however many
tenants there were.

**Cause.** The shares were fixed, and nothing limited their sum. A tenant was also blamed for a turn that fell behind only if it had taken a
quarter of it, so five with costly filters could keep every session behind for ever.

**Fix.** All tenants together may have half of the time for compiling and indexing, and two seconds at once. Beyond that the busy ones divide
a single share (`SharedTime`). A session's wait does not count towards its time limit while its tenant's share is cut to a half or less.
Tenants with costly filters that use up a turn together are all held to account, and have half of the time for matching between them. Tenants
with cheap filters are still never blamed: if they fill the turns, the broker has more events than it can serve.

**Test.** `SeveralTenants.*`, `ManyTenants.*` and `RetentionTest.TimeForWhichASessionWaitsBecauseOtherTenantsAreBusy...`.

**Cost.** If several tenants have over two seconds of filters to load at one broker, the rest takes twice as long. Honest tenants whose filters
take over 10,000 ns for each event can be unloaded if together they overload a broker. Tenants that act together can keep their sessions
waiting beyond their time limit, which one alone cannot.
