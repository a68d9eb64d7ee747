# `weir tenant list` left out tenants and credentials that existed

**How it showed.** Just after `weir tenant add` had exited 0, another broker's list lacked the tenant 19 times in 60. A broker that was cut
off from etcd listed old credentials for as long as the cut lasted, and exited 0.

**Cause.** The list came from the broker's cache.

**Fix.** The broker catches up with etcd for every list, or answers `unavailable`, and the command then tries its next server.

**Test.** `StartedWithoutEtcd.TheListOfTenantsIsNeverOlderThanTheQuestion`.

**Cost.** `weir tenant list` needs etcd, and reads each page of the tenants' keys.

**Found by** an independent tester of the operator's tools.
