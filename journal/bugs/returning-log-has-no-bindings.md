# A log that came back after a rebuild had no bindings

**How it showed.** In the simulator, etcd lost its data and was rebuilt without both holders of a log. They were then started and
taken back, and the log went on with all its records. But a later process of one of its sessions got a new, empty session in
another group, and was not told. If the name had been made again while the log was away, both records stayed for good, and a
process got the one or the other according to the broker that it asked.

**Cause.** Only a rebuild wrote the bindings of existing names, and nothing ever compared a log with etcd.

**Fix.** Once etcd has been rebuilt, a primary checks its names from earlier generations, in each epoch and each generation,
and every ten minutes (`BindingAudit`). As in a rebuild, the later binding wins. A missing one is put back. If another log has a later one, a session
here is [erased](given-up-session-hides-the-live-one.md), and its process ends with `data_lost`. A publisher's record is marked as moved away, so that its process ends with `data_lost` and a new one looks the
name up. A log that goes on from its disks, after both holders had stopped, opens no name until it has been checked.

**Test.** `EtcdLossWithoutALog.*`, `EtcdLossWithoutAStream.APublisherDoesNotGoBack...` and `.NorDoesOneThatComesJustAs...`.

**Cost.** Nothing until etcd is first rebuilt. After that, each check reads one key for each of the log's publishers,
or for each session that is older than the last rebuild. A broker has at most 64 such reads in flight. After a restart of both
holders, clients wait for them. A session that is deleted just then may leave a binding that nobody uses. A broker from an earlier
build takes a publisher that has moved away for one that is still there.

**What remains.** A name that is opened while etcd and both copies of its log are all missing starts afresh, since nothing in
reach says that it existed. [The promises](../../docs/promises.md) state that limit, and
`EtcdLossWithoutALog.ItsAbsentSessionStill...` is expected to fail. If two logs with the same name are
both left out and both return, the one that returns first may keep its record for up to ten minutes more.

**Since then.** An unknown name waits until every log is back, and the check runs once in each generation. Nothing remains: see [names and listing](../names-and-listing.md).

**Found by** a reviewer of the fixes for names, by reading. The simulator then showed it.
