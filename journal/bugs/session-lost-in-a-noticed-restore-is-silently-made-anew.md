# A session that a noticed restore had lost was silently made anew

**How it showed.** An absent session had been made after the backup. Running subscribers showed its group to have gone back, yet its next process got a new session and no error.

**Cause.** Only a rebuild of etcd could mark names as lost, and a restore of everything needs none.

**Fix.** The primary of a group that has a break marks them (`MembershipWatcher::report_break`).

**Test.** `Restore.AnAbsentSessionThatWasMadeSince...`.

**Cost.** After such a restore, new sessions need `create` until an operator runs `weir session clear-names-lost`.

**Found by** an independent check of clients' records across restores.
