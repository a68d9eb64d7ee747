# An old file of names hides a lost session

**How it showed.** The operator saved etcd's names with `scripts/etcd-names`. A session was then deleted, and made again in another site. That site was lost with etcd's contents.
The members put the current names back, and the operator restored the old file as well. The session started afresh in silence, where it should have been told `data_lost`.

**Cause.** Since the fix for [kept-db-puts-back-stale-names](kept-db-puts-back-stale-names.md), the file's names displace those that members have put back. The file does not say how old it is.

**Fix.** None. The file would have to carry etcd's revision, and the rebuild would have to compare it with the members'. That has not been tried. The earlier fix is kept, because the bug
that it mended struck operators who followed the guide, and this one needs a file from before the loss.

**Test.** `test_an_old_file_does_not_yet...` in `etcd_loss_test.py`, which is expected to fail.

**Cost.** None.

**Since then.** `weir etcd` keeps no names, and `scripts/etcd-names` is gone, with the tests of both. The brokers record that names are lost, so nothing is left of this: see [names and listing](../names-and-listing.md).

**Found by** an independent tester of that fix.
