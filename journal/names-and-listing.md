# A missing binding does not prove that a name is new

**Status: built.**

## The problem

Fifteen known issues had one cause. A broker that found no binding for a name made a new session or publisher. After etcd has been rebuilt without both holders of a log,
the binding is missing although the name is in use. On real processes, a site that was left out came back intact, and its sessions started afresh in silence.

## The options

| Option | Outcome |
|---|---|
| Mend it afterwards: the later binding wins, tombstones, a pass every ten minutes | What we had. It destroys an intact session, cannot put two streams' events in order, and forgets tombstones after 64 |
| Keep more copies of the names: a hard link to etcd's database, a script | What we had, in about 600 lines. Each copy could be stale, late or missing, which made seven of the issues |
| Wait until every log has put its names back | Chosen. It costs delay only, and only for unknown names, while a log is away that needs an operator anyway |
| Tell the client whether it was resumed, and no more | Built, but not enough: a program that ignores the field still has a silent gap |
| Once names are lost for good, refuse unknown ones unless the client says `create` | Chosen. It also tells some who lost nothing, which cannot be avoided, since nothing tells them apart |

## How it works

In each generation a log's primary puts its names back and writes `listed/LOG` (`BindingAudit`). Every broker polls that prefix until all are there, and then reads the
membership (`ListingWatcher`). Until then it binds no name, and does not say that there is nothing to delete. Generated session names are exempt, since they are random.

The root records whether each rebuild found that etcd had lost writes. If it may have, a group without a placement is not founded again, and a group that has ever been
restarted from nothing sets `names_lost_in` in the membership before it is listed. `tests/model/names.pml` holds in 52,017 states, and breaks with each of four shortcuts.

Nothing is added to any path until etcd is first rebuilt. After that a failover reads one key where it used to read one or two for each old name. No speed was measured.

## Wrong guesses

- **That giving up an unlisted group is the moment to set the flag.** The two losses may come in the other order. A group is restarted while etcd still has its bindings, and
  etcd is lost later. So the rule looks at the placement's `reset_count` when the group is listed, and `weir recover` needs no part in it.
- **That bound names are safe.** A restored etcd may bind a name to the group of an earlier session, which no longer has it. So a name that its log lacks waits too,
  and while names are lost only a binding from that generation or a later one shows that it is free.
- **That `listed/` could be watched.** The guard reads each watched key singly, which for 80 brokers with four groups each is over 25,000 reads.
- **That `joined_in_generation` was right.** It came from the membership's revision, which a rebuild keeps. So the first broker to join after one seemed older than it was, and
  would never have founded its groups.

## What it costs

A broker that joined just before etcd lost writes, and whose groups had not been founded, looks like one whose groups were lost. They wait for `weir recover`.
A cluster in which a group was once restarted from nothing says that names are lost after each later loss of etcd. Tombstones of earlier builds are still read.

## The tests

| Issue | Test |
|---|---|
| A session starts afresh while its group is left out | `EtcdLossWithoutALog.ItsAbsentSessionWaitsUntilItReturns` |
| Deleting it finds nothing, or its tombstone is forgotten | `EtcdLossWithoutALog.DeletingItsSessionWaitsUntilItReturns` |
| A returning stream breaks a publisher's order | `EtcdLossWithoutAStream.ItsPublisherWaitsUntilItReturnsAndSoKeepsItsOrder` |
| Two logs keep one name | `EtcdLossWithoutALog.NotEvenCreateMakesItsNameInASecondLog` |
| A site returns intact | `test_its_sessions_wait_and_lose_nothing_if_it_returns` in `etcd_loss_test.py` |
| A group is lost with etcd | `ASiteIsLostWithEtcd.ItsAbsentSessionsAreTold`, `test_its_sessions_are_told_if_it_is_given_up` |
| A session returns before its name | `ASiteIsLostWithEtcd.ASessionIsToldIfItReturnsBeforeItsGroupIsGivenUp` |
| Its group had been started afresh before | `ASiteIsLostWithEtcd.ASessionIsToldIfItsGroupHadBeenStartedAfreshBefore` |
| Kept names are missing, stale or from an old file | The feature is gone. `ASiteIsLostWithEtcd.AStaleBindingDoesNotHideALostSession` |
| A deleted name is told `data_lost` | `ASiteIsLostWithEtcd.DeletingANameFreesIt`, `.AnUnknownNameIsNewOnlyIfItsClientOrTheOperatorSaysSo` |
| A new broker gets a lost group's number | `NameResolverTest.ASessionThatWasBoundToAGroupsNumberBeforeItsBrokerJoinedIsLost` |
| An expired `~NAME` starts afresh | `test_only_generated_names_are_temporary` in `open_modes_test.py` |
