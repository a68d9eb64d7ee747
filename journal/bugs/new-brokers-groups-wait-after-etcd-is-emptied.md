# A broker that joined just before etcd lost writes never founded its groups

**How it showed.** Its groups, and so all new sessions, waited for `weir recover --all --empty`.

**Cause.** `Standby::found_log` could not tell a group that was never founded from one whose placement etcd had lost.

**Fix.** A group has two holders, so a rebuild that lacks at most one disk puts back some placement of every group. After such a rebuild, a group that has none is founded, unless a keeper has a mark of it, as after
a restore of both holders. With more disks missing it still waits, since it may have been lost.

**Test.** `PartialRestore.OfEtcdToBeforeAJoin...`.

**Cost.** None.

**Found by** the developers, while they designed [the listing of names](../names-and-listing.md).
