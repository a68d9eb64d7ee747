# When the site with two of three etcd members was lost, its sessions were not told

**How it showed.** The first of two sites was lost for good. The operator emptied the third etcd member, as the guide says, and rebuilt without that
site. A running session of the lost site was told `session_deleted`, an absent one started afresh in silence, and a publisher was given an ID again.

**Cause.** Only etcd and a session group's two holders know its placement. With all of those gone, the group was founded again as if it were new.

**Fix.** The membership records the generation of etcd in which each broker joined. A group that is founded in a later one counts as having been
restarted from nothing, so a process that resumes a session in it is told `data_lost`. The IDs have
[their own fix](publisher-made-again-reuses-its-ids.md).

Only the third member has the names of the absent sessions. At first the operator had to save them with `scripts/etcd-names` before emptying or restarting it. Now `weir etcd` keeps a hard
link to its database beside its data folder, which outlasts the emptying and needs no running etcd. When the link no longer leads to the present database, the watchdog reads the sessions' bindings from it.
If the root shows the same cluster at a later generation, and etcd lacks the earlier one, it writes them into the later one (`FormerSessions`).

This revives no session, since a binding holds none. It cannot end a session that exists either: it writes only keys that are absent, with a revision that any broker's displaces. It works after the rebuild
too, but then only for the first member, so that a later one does not bring back a name that has been told and deleted. `scripts/etcd-names restore` [now does the same](etcd-names-restore-comes-too-late-and-says-it-worked.md).

**Test.** `ASiteIsLostWithEtcd.ItsRunningSessionsAreTold`, `.ItsPublishersGetNoIdAgain` and `.AbsentSessionsAreToldIf...`, `FormerSessions.*`, `DatabaseTest.*`, and
`test_the_names_on_the_last_member...` and `ASiteIsLostWithTwoMembers` in `etcd_loss_test.py`.

**Cost.** A broker's entry in the membership has one more field. If etcd is rebuilt in the moment between a broker's joining and the founding of its groups, a process that
resumes a deleted session in one of them is told `data_lost` in place of `session_deleted`. Emptying a member's folder frees the room of its database only once the member is back. After a loss of etcd, each
member offers every name once more. The names are as old as the member's data, so one that was deleted while the member was away comes back, as after a restore from a backup. It is unused, but is told
`data_lost` if its group has been lost.

**What is left.** If no member's disk is left, an absent session still starts afresh (`ASiteIsLostWithEtcd.ItsAbsentSessionsAreNotYetTold`). Nobody then
has its name, so its next process cannot be told from that of a new session. Three smaller gaps remain, each with a test that is expected to fail:

- The rebuild does not wait for the names, so a session that is opened between its end and their return starts afresh. 30,000 names took 19 s on a machine with eight times more work than cores. A rebuild
  cannot end until the operator has replaced the lost brokers or left them out, so the guide says to wait for the names first (`.ASessionIsNotYetToldIfItReturnsBeforeItsName`).
- Placements are not put back, so a lost group counts as started afresh once. Sessions that were made after an earlier fresh start of that group are not told
  (`.ASessionIsNotYetToldIfItsGroup...`). The script covers this.
- A hard link cannot leave a data folder that is a mount point. The member says so when it starts (`KeptDatabase.IsNotYetKept...`).

Going on from that member alone [was tried, and failed](force-new-cluster-never-recovers.md).

**Since then.** `weir etcd` keeps no names, and `scripts/etcd-names` is gone, with the tests of both. The brokers record that names are lost, so nothing is left of this: see [names and listing](../names-and-listing.md).

**Found by** an independent tester of the operator's tools.
