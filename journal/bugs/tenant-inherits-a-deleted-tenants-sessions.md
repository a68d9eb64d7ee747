# A tenant inherits the sessions of a deleted tenant of its name

**Found by** an independent test of the operator's tools, in two ways.

**How it showed.**
- After `weir recover --empty`, `weir tenant delete` said that all was deleted. The next tenant of that name was told `data_lost` on its first open of a name that its predecessor had used, even with `--create`.
- After a restore of a group from before the deletion, the new tenant listed the old one's sessions for good, could read their filters for half a second, and could not use their names.

**Cause.** Only the prefix `TENANT/` said whose a session was. The deletion removes what it can list, which is neither a lost session's binding in etcd nor what a backup holds.

**Fix.** A tenant's record has `added_after`, the revision at which its predecessor was deleted. A name that was bound before that is nobody's. Its binding is deleted when somebody asks for the name.
Its record is in no list, and is erased by the next review or open. A record is erased only if its entitlement is out of date too, so a wrong revision could never take a session that would have lived.

Counting deletions in each binding was rejected: a rebuild of etcd makes bindings anew from the logs, so a live tenant's would have passed for its predecessor's, and a loss would have gone untold.

**What is left.** A tenant that 0.2.0 added again has no such revision. A lost session is still in no list until somebody opens its name, since only etcd has that.

**Tests.** `ATenantsSuccessor.*`, both seen failing without the fix. Both first reproductions pass.

**Cost.** One field in a tenant's record, and one more write to etcd for each such name.
