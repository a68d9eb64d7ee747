# A folder that had been refused after a restore joined a rebuild, and destroyed later work

**How it showed.** A broker that was newer than the backup kept exiting with `folder_missed_a_restore`, and was kept being restarted. When etcd was later emptied, it took part in the rebuild.
Its placements had higher revisions than the real ones, so logs waited, and `weir recover` advised `--empty`.

**Cause.** Only a whole etcd could show that the folder had been left behind, and the broker kept no note of it.

**Fix.** It records that before it exits, and then exits whenever etcd is empty or being rebuilt. A whole etcd that accepts the folder lifts the mark, so that everything can still be restored again.

**Later.** A folder that had never been refused was still accepted if it first started while etcd was empty. Preferring the placement with the later start would not be enough, since the broker
also passes its own to its peers, and its membership and names have no start to compare. So brokers now show each other the streams' starts, in etcd's key `latest-starts`, before they write anything or link to a peer.
One that has just started, and finds etcd empty, waits for five brokers or most of its cluster to do so.

**Still open.** That wait ends after ten seconds, so a folder that is alone with an empty etcd for longer is accepted. It then looks like the one disk that is left of a cluster, whose other brokers have empty disks
and cannot say anything until a rebuild has begun. An operator's order to go on without them also needs a broker that has joined.

**Test.** `PartialRestore.KeepsAFolderThatItHasRefused...`, `PartialRestore.AcceptsAFolderThatItHasRefused...` and `RestoreAndAnEmptiedEtcd.*`. `RestoreFaults.AFolderThatMissedIt...` is expected to fail.

**Cost.** One more field in the broker's copy of the directory, and one more read of etcd for each broker in a rebuild. If etcd is empty and most brokers are down or have empty disks, the rebuild begins ten seconds later.

**Found by** an independent test of the operator's tools.
