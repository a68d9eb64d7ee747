# When the site with two of three etcd members was lost, its sessions were not told

**How it showed.** The first of two sites was lost for good. The operator emptied the third etcd member, as the guide says, and rebuilt without that
site. A running session of the lost site was told `session_deleted`, an absent one started afresh in silence, and a publisher was given an ID again.

**Cause.** Only etcd and a session group's two holders know its placement. With all of those gone, the group was founded again as if it were new.

**Fix.** The membership records the generation of etcd in which each broker joined. A group that is founded in a later one counts as having been
restarted from nothing, so a process that resumes a session in it is told `data_lost`. The IDs have
[their own fix](publisher-made-again-reuses-its-ids.md).

Only the third member has the names of the absent sessions. The guide now has the operator save them with `scripts/etcd-names` before emptying it, and put
them into the new etcd, where the rebuild finds them. Those sessions are then told too.

**Test.** `ASiteIsLostWithEtcd.ItsRunningSessionsAreTold`, `.ItsPublishersGetNoIdAgain` and `.AbsentSessionsAreToldIf...`, and
`test_the_names_on_the_last_member...` in `etcd_loss_test.py`.

**Cost.** A member has one more field. If etcd is rebuilt in the moment between a broker's joining and the founding of its groups, a process that
resumes a deleted session in one of them is told `data_lost` in place of `session_deleted`.

**What is left.** If the names are not saved, an absent session still starts afresh (`ASiteIsLostWithEtcd.ItsAbsentSessionsAreNotYetTold`). Nobody then
has its name, so its next process cannot be told from that of a new session. The script reads a running member, and one that is restarted without a majority serves
no clients. `weir etcd` could read the names from its folder unaided, but that has not been built. Going on from that member alone
[was tried, and failed](force-new-cluster-never-recovers.md).

**Found by** an independent tester of the operator's tools.
