# A broker with an empty disk accepted the operator's first credential, which had been revoked

**How it showed.** The operator's first credential was revoked. Then one broker lost its disk and etcd lost its data, while the other brokers ran on, cut off from etcd but not from
that broker. It answered `weir status` for the revoked credential, and took an order to found a new cluster, which failed only for want of witnesses.

**Cause.** The broker was waiting to found a cluster, and took [a provisional record](secure-cluster-locks-out-rebuild-etcd.md) of the operator once every other broker was out of reach.
Those that knew of the revocation did answer, but as brokers of another cluster. Their links were refused, so they counted as out of reach.

**Fix.** A broker that is waiting to found a cluster takes no provisional record if it has met a broker of another cluster within the last hour.

**Test.** `StartedWithoutEtcd.AnEmptyDiskDoesNotBringBackTheFirstCredentialWhileBrokersWithDataAnswer`.

**Cost.** An operator who does mean to found a new cluster without such a broker must stop it, and restart those that met it. They log `credentials_unchecked` to say so.

**What failed.** Nothing was undone.

**Since closed by a rule.** The provisional record is gone. `weir init` and `weir rebuild-etcd --plan` need no credential. See [founding.md](../founding.md).

**Found by** a reviewer of the fix for the operator's lock-out.
