# A folder that had been refused after a restore joined a rebuild, and destroyed later work

**How it showed.** A broker that was newer than the backup kept exiting with `folder_missed_a_restore`, and was kept being restarted. When etcd was later emptied, it took part in the rebuild.
Its placements had higher revisions than the real ones, so logs waited, and `weir recover` advised `--empty`.

**Cause.** Only a whole etcd could show that the folder had been left behind, and the broker kept no note of it.

**Fix.** It records that before it exits, and then exits whenever etcd is empty or being rebuilt. A whole etcd that accepts the folder lifts the mark, so that everything can still be restored again.

**Still open.** A folder that was never refused is accepted if it first starts while etcd is empty. Preferring the placement with the later start would not be enough, since the broker
also passes its own to its peers, and its membership and names have no start to compare. That has not been built.

**Test.** `PartialRestore.KeepsAFolderThatItHasRefused...` and `PartialRestore.AcceptsAFolderThatItHasRefused...`. `RestoreFaults.AFolderThatMissedIt...` is expected to fail.

**Cost.** One more field in the broker's copy of the directory.

**Found by** an independent test of the operator's tools.
