# A redirected publisher paid for three lookups

**Found by** an independent test of the reservations.

**How it showed.** With `--max-lookups 1`, twenty new publishers took 15 seconds to open, though twenty names may be looked up at once.

**Cause.** The broker that a new publisher first asks writes its binding. If its stream is led elsewhere, that primary reads the binding and writes it again. Each of the three was charged as a lookup.

**Fix.** The primary's two operations cost half a lookup each, and are charged to a limiter of their own with the same rate.

They cannot be free, since any client can quote a stream and so skip the first step. A refund for a name that is really created would come too late for the others in the same burst.

**Test.** `TenantTerms.PublishersThatAreRedirectedPayForOneLookupEach`, seen failing.

**Cost.** A tenant can cause three times as many requests to etcd as its quota of names a second says. `Spending` has a new field.
