# In a secure cluster nobody could give the order that ends a wait for lost brokers

**How it showed.** Two sites lost power, and one never came back. The survivors restarted, and had too few witnesses. The guide says that `weir status` then names
the witnesses, and that `weir rebuild-etcd --without` gets the cluster going. With security, both said only that etcd did not answer, and the cluster stayed down with
acknowledged events on its disks. A new cluster with one host that would not start was stuck in the same way.

**Cause.** The operator's credential is checked against a record in etcd. A broker that has just started uses no answer from etcd until the witnesses have vouched for it,
or the cluster has been founded. So the order needed the very thing that it was to bring about. The tests of `--without` all ran without security.

**Fix.** A broker that has waited for `failback_delay` in a check, a founding or a rebuild takes a *provisional* record of the tenant `operator`
(`core/directory/guard_provisional.cpp`). It first calls every other broker, and waits until each has been heard from or is out of reach. Then it reads etcd, on condition
that etcd has the newest write that any of those knows of, and takes the newer of that record and the one on its disk. If there is none, the hash in its configuration
counts. The record is read again every second, is never saved, and gives way to the first ordinary answer, whatever the revisions.
The same rule fixes [a revoked credential that an old disk let in](old-disk-admits-a-revoked-credential-in-a-rebuild.md).

**Test.** `StartedWithoutEtcd.TheOperatorCanLeaveOutTheWitnessesThatAreGone` and `.TheOperatorCanLeaveOutAFounderThatWillNotStart`.

**Cost.** Once somebody has claimed to be the operator, a broker in that state keeps a link to every other, and reads two keys a second. If the broker's disk and etcd are both from before a
revocation of the operator's credential, and all brokers that know better are down, it now accepts that credential where it used to accept none. The other entry says why that cannot be helped.

**What failed.** Nothing was undone. Admitting every tenant that may administer was considered and dropped: one tenant is enough to give the order, and a member of staff who has left
is the likeliest holder of a revoked credential.

**Since closed by a rule.** The provisional record is gone. `weir init` and `weir rebuild-etcd --plan` need no credential. See [founding.md](../founding.md).

**Found by** an independent tester of the operator's tools.
