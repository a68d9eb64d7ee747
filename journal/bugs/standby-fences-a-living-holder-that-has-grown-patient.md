# A standby fenced a living holder that had grown patient

**How it showed.** After three short stalls, an idle holder waited 5.6 s for a frozen broker, and its standby took the name. No
release had this bug.

**Cause.** [A client's patience grew](reconnections-feed-an-overload.md) with each silence, but a stream still keeps a name for
only 2 s after a failover.

**Fix.** A connection on which a publisher opens has no extra patience.

**Test.** `Finding.APublisherGrowsNoMorePatientSinceAStandbyCouldTakeItsName`.

**Cost.** Publishers, and sessions that share a connection with one, leave a busy broker as readily as before. The overload was
not measured again.

**Found by** an independent test of that fix.
