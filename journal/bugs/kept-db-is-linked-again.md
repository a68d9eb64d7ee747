# Deleting the link to a stale etcd database did not keep its names away

**How it showed.** A session was deleted while an etcd member was down. Then its group and the other two members were lost. The operator deleted the member's `FOLDER.kept-db`, as the guide said,
and started it. It [put its names back](losing-the-first-of-two-sites-is-silent.md) all the same, and the deleted name was told `data_lost`.

**Cause.** The guide was wrong. A member that starts with a database and no link makes the link, since it may have been upgraded or restored from a backup.

**Fix.** The guide says to empty the folder too. The code is unchanged.

**Test.** `test_they_stay_away_if_the_link_is_deleted_and_the_folder_emptied` in `etcd_loss_test.py` follows the guide.

**Cost.** None.

**What is left.** Without that step, the deleted name is told `data_lost` until it is deleted again (`FormerSessions.StillIncludeANameThatWasDeleted...`). Every record of the deletion has been lost, so the disks that
are left are just as they would be if the session had lived. To stay silent would hide real losses.

**Since then.** `weir etcd` keeps no names, and `scripts/etcd-names` is gone, with the tests of both. The brokers record that names are lost, so nothing is left of this: see [names and listing](../names-and-listing.md).

**Found by** an independent tester of that fix.
