# One change renews every snapshot twice

**How it showed.** After a widening, a process changed one of 40 subscriptions, with leaves only. It got 79 closing lines, 29 of them `quota_exceeded`, and sometimes its own change was refused.

**Cause.** The reminder names every outdated snapshot, also those that are renewed but not yet confirmed. Their second renewal is charged.

**Fix.** None has been tried. The reminder could name only those whose change brought no snapshot.

**Test.** None.

**Cost.** None.

**Found by** an independent test of the fixes to snapshots.
