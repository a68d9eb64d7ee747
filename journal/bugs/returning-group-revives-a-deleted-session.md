# A session group that returned revived a deleted session

**How it showed.** In the simulator, both holders of a session group were left out of a rebuild of an emptied etcd. One of its sessions was made
again in another group, and deleted. When the holders returned, the older session came back. A process that expected a new session got the old
filters and their events, and its first subscribe was refused with `duplicate_subscription`.

**Cause.** [The returning primary](returning-log-has-no-bindings.md) gives a record up if its name has a later binding. The deletion had removed
that binding, so the name looked like one that nobody had touched.

**Fix.** Once etcd has been rebuilt, deleting a session leaves a tombstone there, with the revision of its binding (`DeletedSessions`). The binding is
removed only after the tombstone is written. The primary reads the tombstone after the binding, and gives up a record that is older.

**Test.** `EtcdLossWithoutALog.ASessionThatWasMadeAgainAndDeletedIsNotRevived`. `EtcdLoss.ASessionThatWasMadeAfterADeletionOutlivesTheNextRebuild` and
`TombstoneWriterTest.*` check that no later session is harmed.

**Cost.** Nothing until etcd is first rebuilt. After that, deleting a session that is not temporary makes one more read and one more write, which do not count
as the tenant's lookups. The deletion's answer does not wait for them. The check of a group's names makes two reads for each older session instead of one. There are
new keys under `sessions-deleted/`, 64 for a tenant, of at most 11 kB each. A broker from an earlier build neither writes nor reads them.

**What remains.** A deletion of a name that has not been made again finds nothing, and says that nothing was deleted. That session returns with its group
(`EtcdLossWithoutALog.ItsSessionCannotYetBeDeletedWhileItIsAway`, which is expected to fail). Such a request has seen no session, so a late copy of it
could not be kept from deleting a later one. A tombstone is also forgotten after about 4,000 later deletions by its tenant, or if etcd is emptied again.

**What failed.** At first tombstones [were charged to the tenant's quota of lookups](mass-deletion-holds-up-new-sessions.md).

**What was rejected.** Keeping the bindings of deleted sessions would need no new format, but etcd would grow without limit.

**Since then.** A deletion waits until the group is back, and no tombstone is written. Nothing remains: see [names and listing](../names-and-listing.md).

**Found by** a reviewer, by reading. The simulator then showed it.
