# A tenant escaped its time limit by using up its own share

**How it showed.** A tenant made its session take minutes to load, within its quotas. No limit ended it, and everybody's publishes were
refused.

**Cause.** Only waiting for the client counted as a session's fault.

**Fix.** It counts too while the session is being loaded, or holds the streams back with a change, and its tenant is over its own share
of the time for that.

**Test.** `RetentionTest.TimeForWhichASessionWaitsForItsOwnTenantsShareIsCharged`.

**Cost.** A time limit must allow for the time in which the tenant's share loads its filters after a failover.

It came back, and was [mended again](../excused-loads.md).

**Found by** the independent review of `6f17164`.
