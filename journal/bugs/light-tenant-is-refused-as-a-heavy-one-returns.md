# A light tenant was refused just as a heavy one came back

**How it showed.** In the audit's series `hostile` (seed 173600, on a busy machine), a broker unloaded a tenant that hoarded
filters. When its pause ended, the broker refused 932 changes of an honest tenant, and named the hoarder again only 76 ms later.

**Cause.** The broker's memory stayed near its limit while the hoarder was away, probably with the summaries of its filters at
other brokers, which are in nobody's weight. The honest tenant weighed about 52 MiB, and nobody is shed until all weigh 64 MiB
together. The returning hoarder's weight rises from nothing, so for a moment the sum can pass that mark while the honest tenant is
still the heaviest. The weights were measured in another run of that seed.

**Fix.** The `LoadShedder` remembers the last tenant that it unloaded for memory, and what it weighed then, until a minute after
its pause. If that tenant is back, it is shed before any that weighs less than it did. If it is away, a lighter one is not
refused, and is unloaded only beyond the limit.

**Test.** `Shedding.ATenantThatComesBackIsBlamedBeforeItHasLoadedItsFiltersAgain` and
`.ALighterTenantIsNotRefusedSoonAfterAHeavierOneWasUnloaded`.

**Cost.** For that minute, a second tenant that fills the broker is unloaded without having been refused first, and a tenant that
has come back with little can be refused in its place.

**Found by** the audit.
