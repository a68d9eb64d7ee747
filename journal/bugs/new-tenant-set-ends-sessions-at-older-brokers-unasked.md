# `weir tenant set` ended sessions at older brokers without being asked to

**Replaced.** Programs of 0.2.0 and earlier are [now refused](../bounded-compatibility.md), and this code is gone.

**How it showed.** The new command changed an entitlement at brokers of 0.2.0. It had no `--end-sessions`, but exited 0, and every session of the tenant ended.

**Cause.** Only the broker checked, and the check was asked for by the absence of a field.

**Fix.** The answer to `refresh` says `guards_sessions`. Without that, the command sends no new entitlement unless it has `--end-sessions`.

**Test.** `ReleasedBrokers.test_a_change_of_entitlement_does_not_end_sessions_unasked` in `upgrade_test.py`.

**Cost.** At older brokers even a widening needs the option, since they do not recognise them all.

**Found by** an independent test of the fixes for tenants.
