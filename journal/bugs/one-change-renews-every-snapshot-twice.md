# One change renewed every snapshot twice

**How it showed.** After a widening, a process changed one of 40 subscriptions, with leaves only. It got 79 closing lines, 29 of them `quota_exceeded`, and sometimes its own change was refused.

**Cause.** The reminder named every outdated snapshot, also those that were renewed but not yet confirmed. Their second renewal was charged.

**Fix.** The edge keeps, for each subscription, whether a reminder is owed or has been sent. One is owed at an opening, and after a change of that subscription that brought no snapshot.

**Test.** `Renewals.AreAskedForAgainOnlyWhereAChangeBroughtNoSnapshot`, and `REMIND_OF_ALL` in `tests/model/renewal.pml`.

**Cost.** A map in each open session, which is empty unless a snapshot is outdated.

**Found by** an independent test of the fixes to snapshots.
