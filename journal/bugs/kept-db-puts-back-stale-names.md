# A stale name from a former etcd database hid a lost session

**How it showed.** While one etcd member was down, a session was deleted in site b and made again in site c. Then site c and etcd were lost. That member
[put its names back](losing-the-first-of-two-sites-is-silent.md), and the session started afresh in site b in silence, although the operator had restored current names with
`scripts/etcd-names`. It did so too if a member with current names started second.

**Cause.** Whichever binding came first stayed. Members wrote only keys that were absent. After etcd had lost writes, so did the step of a rebuild that carries names over.

**Fix.** A carried binding displaces one that a member has restored. While the rebuild lasts, so do the bindings of the member with the latest database. The key `sessions-restored-from` records
which that is, and each such write is conditional on it. None of them can displace a binding that a broker knows or has written.

**Test.** `AMemberHasStaleNames` in `etcd_loss_test.py`.

**Cost.** etcd has one more key, and a member that restores names during a rebuild goes through them twice.

**What is left.** Names that come after the rebuild has ended displace nothing (`FormerSessions.DoNotYetDisplaceStaleOnesAfterTheRebuild`). The script does not record how old its names are, so a member could
otherwise displace later ones.

**Since then.** `weir etcd` keeps no names, and `scripts/etcd-names` is gone, with the tests of both. The brokers record that names are lost, so nothing is left of this: see [names and listing](../names-and-listing.md).

**Found by** an independent tester of that fix.
