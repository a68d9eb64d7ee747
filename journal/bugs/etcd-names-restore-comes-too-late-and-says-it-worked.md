# `scripts/etcd-names restore` reported success after a rebuild, and had no effect

**How it showed.** A site was lost with two etcd members. Its machines came back empty, and the operator saved the names from the third member, emptied it, and
restored them. The script said that it had restored 25 keys. Yet the lost sessions started afresh in silence.

**Cause.** The brokers had finished their rebuild within a second of the new etcd's founding. The script wrote into the generation that it had saved, which nobody reads again.

**Fix.** If a rebuild has begun, the script also writes the sessions' names into the newest generation, with a revision that any broker's displaces, and says that it has.
`weir etcd` now [puts the names back by itself](losing-the-first-of-two-sites-is-silent.md), too.

**Test.** `test_they_are_told_if_saved_names_are_restored_after_the_rebuild` in `tests/end_to_end/etcd_loss_test.py`.

**Cost.** None.

**What is left.** A lost session that is opened between the rebuild's end and the return of its name is not told (`ASiteIsLostWithEtcd.ASessionIsNotYetToldIfItReturnsBeforeItsName`).

**Since then.** `weir etcd` keeps no names, and `scripts/etcd-names` is gone, with the tests of both. The brokers record that names are lost, so nothing is left of this: see [names and listing](../names-and-listing.md).

**Found by** an independent tester of the operator's tools.
