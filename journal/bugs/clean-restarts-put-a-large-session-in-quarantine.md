# Clean restarts put a large session in quarantine

**How it showed.** All brokers were stopped with SIGTERM twice while a large session was loading. Its process was then ended with `quota_exceeded`.

**Cause.** That a broker had stopped on request was known only in its peers' memory.

**Fix.** A broker that stops while loading also appends the end of that attempt to its own copy of the log, and flushes it. If both holders restart, that copy is the longer, and leads.

**Test.** `InterruptedLoads.DoNotCountIfAllBrokersWereStoppedOnRequest`.

**Cost.** One flush, in such a stop only.

**Found by** an independent test of the operator's tools.
