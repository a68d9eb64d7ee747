# A folder that had been refused after a restore joined a rebuild, and destroyed later work

**How it showed.** A broker that was newer than the backup kept exiting with `folder_missed_a_restore`, and was kept being restarted. When etcd was later emptied, it took part in the rebuild.
Its placements had higher revisions than the real ones, so logs waited, and `weir recover` advised `--empty`.

**Cause.** Only a whole etcd could show that the folder had been left behind, and the broker kept no note of it.

**Fix.** It records that before it exits, and then exits whenever etcd is empty or being rebuilt. A whole etcd that accepts the folder lifts the mark, so that everything can still be restored again.

**Later.** A folder that had never been refused was still accepted if it first started while etcd was empty. Preferring the placement with the later start would not be enough, since the broker
also passes its own to its peers, and its membership and names have no start to compare. So brokers now show each other the streams' starts, in etcd's key `latest-starts`, before they write anything or link to a peer.
One that has just started, and finds etcd empty, waits for five brokers or most of its cluster to do so.

That wait at first ended after ten seconds, since the folder might be the one disk that is left, and nobody could say so before a rebuild had begun. A folder that was alone for longer was accepted. Now a broker with an empty disk
puts its name into `latest-starts`, and `weir rebuild-etcd --plan` puts in those that it leaves out. After the ten seconds a broker goes on only with half of its cluster, or when every other member is named there.

**Open at the time, and [fixed since](../rebuild-after-a-restore.md).** Five folders that all missed the restore, or half of the cluster's, still vouch for each other. They look just like the survivors of a cluster that has lost the rest.

**What failed.** Waiting until every member has compared or is excused was built, and kept those five out. It was undone because it breaks a documented recovery. After [a cluster is founded by mistake](../../docs/runbooks.md#a-cluster-was-founded-by-mistake),
the brokers with the old data must begin a rebuild before the others start, and they then never did: `Identity.BrokersThatJoinedLaterKeepTheirData...` failed. Also, after any start on an empty etcd, one dead broker would keep all others from answering `weir status` or taking an order.
And every broker would swap the one key, which takes about the square of their number in requests. That was not measured. With a key for each broker and another order of steps in that guide, it could still be made to work, at the price of that silence.

**Test.** `PartialRestore.KeepsAFolderThatItHasRefused...`, `.AcceptsAFolderThatItHasRefused...`, `.RefusesAFolderThatMissedItThough...`, `.OfOneDiskAlone...`, `RestoreAndAnEmptiedEtcd.*` and `test_a_broker_that_is_alone_with_an_empty_etcd...`.
`RestoreFaults.FoldersThatMissedIt...` is expected to fail.

**Cost.** One more field in the broker's copy of the directory, and one more read of etcd for each broker in a rebuild. If etcd is empty and most brokers are down or have empty disks, the rebuild begins ten seconds later.
If most are down it does not begin, and the order to go on without them needs `--plan`.

**Found by** an independent test of the operator's tools.
