# A widening let a standby fence a living holder

**How it showed.** A tenant was widened, or given a right, while its publisher paused for one second. Its standby took the name every time, and the publisher ended with `fenced`.

**Cause.** The broker closes such a tenant's connections so that they open again. The stream took that for the holder's death, and kept the name for only 0.5 s.

**Fix.** Whenever a broker closes a connection with `unavailable`, its publishers have the 2 s that a redirect gives. A broker that only proxies a connection leaves it to the far one to close it for new terms.

**Test.** `ATenant.HasTimeToReconnectAfterAChangeOfRights...` and `AuthenticatorTest.LeavesAProxiedClient...`.

**Cost.** If the holder is dead when its broker sends it away, the standby waits 1.5 s longer.

**Found by** an independent test of tenants and clients.
