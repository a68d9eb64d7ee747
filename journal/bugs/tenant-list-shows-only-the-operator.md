# `weir tenant list` showed only the operator, and exited 0

**How it showed.** A broker was restarted during a rebuild of etcd, or while too many witnesses were down. Asked there, `weir tenant list` left out every tenant but `operator`.
A script that checks whether a credential is gone would have concluded that it was.

**Cause.** Such a broker admits the operator by [a provisional record](secure-cluster-locks-out-rebuild-etcd.md), and has no other tenant's. It listed what it had.

**Fix.** After each start, a broker lists the tenants' keys in etcd and reads those that it has not heard of. Until that has succeeded once, `weir tenant list` waits for it, or fails with `unavailable`.

**Test.** `StartedWithoutEtcd.TenantsAreNotListedWhileOnlyTheOperatorIsKnown` and `StartedWithoutEtcd.TheFirstListOfTenantsAfterAStartIsComplete`.

**Cost.** A few more reads of etcd at each start of a secure broker. [A later fix](tenant-list-is-out-of-date.md) makes them for every list.

**What failed.** The first fix waited only for the operator's record. The others arrive one by one, so just after an ordinary restart the list could still be partial: it had 35 to 51 of 101 tenants after four of nine restarts.

**Since closed by a rule.** The provisional record is gone. `weir init` and `weir rebuild-etcd --plan` need no credential. See [founding.md](../founding.md).

**Found by** a reviewer of the fix for the operator's lock-out. A reviewer of the first fix found the rest.
