# `weir tenant list` showed only the operator, and exited 0

**How it showed.** A broker was restarted during a rebuild of etcd, or while too many witnesses were down. Asked there, `weir tenant list` left out every tenant but `operator`.
A script that checks whether a credential is gone would have concluded that it was.

**Cause.** Such a broker admits the operator by [a provisional record](secure-cluster-locks-out-rebuild-etcd.md), and has no other tenant's. It listed what it had.

**Fix.** It answers `unavailable` until it has been able to use etcd.

**Test.** `StartedWithoutEtcd.TenantsAreNotListedWhileOnlyTheOperatorIsKnown`.

**Cost.** None. A broker that has used etcd since it started still lists its tenants while etcd is down.

**What failed.** Nothing was undone.

**Found by** a reviewer of the fix for the operator's lock-out.
