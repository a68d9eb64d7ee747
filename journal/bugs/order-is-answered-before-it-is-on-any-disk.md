# An order was answered before any broker had it on disk

**Found by** an independent test of backup and restore.

**How it showed.** `weir tenant add` exited 0 and printed a credential. A script stopped every broker within 50 ms, and they were started with an empty etcd. The tenant was gone, and nobody was told.
So it went with `tenant issue`, `tenant delete`, `drain --undo` and `drain --stopped`.

**Cause.** etcd is rebuilt from the brokers' disks, but the broker answered in the step in which it queued the value for its own. Only [`set` and `revoke`](revocation-is-confirmed-before-it-is-on-disk.md) waited for a flush.

**Fix.** Every other order to a tenant or the membership is answered once that broker's disk has it. If the disk hangs, the answer comes after five seconds, in which the other brokers store the value.
An error there would keep a command from ever finishing the drain of that very broker.

**Test.** `AnAnsweredOrder.*`.

**Cost.** One flush for each order, and five seconds at a broker whose disk hangs.
