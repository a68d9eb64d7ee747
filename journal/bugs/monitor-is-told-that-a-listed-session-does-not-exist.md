# A monitor was told that a listed session did not exist

**How it showed.** `weir session delete acme/desk` exited 0 with "There is no session", just after the same credential had listed it.

**Cause.** A monitor's list has names as TENANT/NAME, but brokers take any name from a caller that may not administer as one of its own.

**Fix.** Before it calls such a name absent, the command looks for it in the list, and fails with `forbidden` if it is there. Refusing every name with a slash would have locked a monitor out of its own sessions that have one.

**Test.** `test_a_monitor_is_not_told_that_a_listed_session_is_absent`.

**Cost.** None.

**Found by** an independent test of the clients and tenants.
