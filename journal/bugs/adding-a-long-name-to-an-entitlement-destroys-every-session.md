# Adding a long name to an entitlement destroyed every session

**How it showed.** Adding 'frankfurt' to `venue IN ('london', 'paris')` ended all the tenant's sessions, with the events that they were owed, and the command
exited 0. Adding 'madrid' kept them. Later dates, later times in nanoseconds and a shorter `NOT IN` ended them too.

**Cause.** Two entitlements were compared by their terms, which hold only hashes of long strings and roundings of large integers. One inexact test left nothing
to compare, and whatever was not proved wider ended the sessions.

**Fix.** `Conclusion` (`matching/filter/implication.h`) compares the two programs by their real values. A change that it cannot prove wider is refused by the
broker, unless the order has `--end-sessions`. [The decision](../changing-entitlements.md) has the options.

**Test.** `Implication.*` checks both directions on random selectors. `test_changing_it_ends_every_session_until_that_is_deleted` checks the refusal.

**Cost.** Scripts that narrow an entitlement must give `--end-sessions`.

**Found by** an independent test of tenants.
