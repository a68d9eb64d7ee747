# An etcd member with an empty, old or damaged disk

**Status: stands.** Before an etcd member serves clients, a trial run checks its data against the other members', and a
member with bad data rejoins empty. [half-failures-check.md](half-failures-check.md#violations) made the trial stricter.

etcd assumes that a disk never forgets. `tests/end_to_end/etcd_rejoin_test.py` and `tests/end_to_end/etcd_majority_test.py` showed this of members that were started directly:

| Disk | What etcd 3.4.23 did |
|---|---|
| Empty, or old, with the others up | Exited |
| Empty, with only a member that was behind up | Elected that member, and confirmed writes were gone |
| One value altered in its database | Served the altered value |
| Sound, but the others had gone back in time and on from there | Ran, and never served |

## Options

| Considered | |
|---|---|
| Remove and add the member at every start | A sound member would leave two of two voting for five seconds at each restart, and could not vote if one of those then failed |
| Start etcd, and leave a watcher to note an early exit | Whoever starts the command once sees it die. Altered values go unseen |
| Read etcd's database in the launcher | A second reader of a format that is not ours, and still no way to know all that etcd will refuse |
| **A trial run as a child process, and then exec** | Chosen, and the only one built. etcd itself judges its files, and the trial is also where a learner catches up |

The trial votes, so a sound member restores the majority's margin as soon as it did before. It listens for clients on a port that
nobody knows. Its keys are compared through the peer port's `/members/hashkv`.

One check must come before the trial, because a member whose log is ahead of the majority's could win an election or mislead the
leader. So the launcher reads the end of the write-ahead log, and compares it with the leader's `raft.status` in `/debug/vars`, which
also says how far this member had saved.

An empty member runs no etcd while it waits, since etcd would vote. Its launcher answers at the peer port instead, which is how
empty members find each other and found a new etcd.

Before it gives up data that etcd exits on, the launcher tries etcd on an empty folder. Otherwise a wrong option or a full disk would
cost a sound member its place.

## A wrong guess

We expected a member whose history had forked to crash, or to catch up with the wrong keys. One with a shorter log did neither: the
leader's match for it stayed at 52 of 106. A trial that accepts no entry for 10 s now counts as unfit.

## Found in review

- A launcher that was paused for over 5 s during a trial took the time for a wait in which no leader was found. It skipped the
  comparison of keys, and served an altered value. The trial's limits now count only the time for which it was watched.
- A killed process keeps its locks and ports until its last thread has gone. The launcher waited 2 s for the ports, not at all for
  the folder's lock, and for neither if it was the only member. It now waits up to 10 s for both.

## Figures

From the command to the first linearizable read, in seconds, on a very busy machine (load average over 100 on 32 cores), polled every 50 ms:

| Sound disk | Directly: median, worst | Through the launcher |
|---|---|---|
| A follower, 8 times | 0.14, 0.18 | 0.37, 0.63 |
| The leader, 8 times | 0.45, 0.58 | 0.89, 0.93 |
| All three, 5 times | 0.24, 0.38 | 0.55, 0.68 |

Two runs of 200 s, one under TLS, restarted members at random under a steady writer, with a snapshot every 300 entries and
compaction every 3 s. Four starts in ten of a single member were first killed once or more within 0.7 s. All 26,264 confirmed writes
were at every member afterwards, and no member needed a second start.

| Disk | Restarts | Data set aside | Worst time to serve |
|---|---|---|---|
| Sound | 60 | 0 | 0.8 s |
| Sound, all three at once | 22 | 0 | 1.2 s |
| Empty | 19 | | 5.7 s |
| An earlier copy | 25 | 17 | 5.8 s |
| Five random bytes overwritten | 29 | 27 | 6.4 s |

An earlier copy is only behind, and is kept, if the present leader has never heard from that member. A rejoin takes about five seconds here because
etcd adds no member until its links to the others have been up for that long.

## Founding again

Each founding has a random token, so that a member of an earlier etcd does not fit into a later one
([why](bugs/etcd-forks-when-a-member-returns.md)). Going on from a single member's data was [removed](bugs/force-new-cluster-never-recovers.md).

## Starting with no leader

Members that start together compare their logs before they vote, because a forked one
[could make the others fork too](bugs/forked-etcd-member-forks-the-others.md).

## What is left

With no majority to ask, an old disk cannot be told from one that is behind, and refusing to vote would keep etcd from starting after
a power cut. Such a member votes, and it is for the brokers to notice if etcd has gone back. At first it also served clients unchecked,
which [let the members differ](half-failures-check.md#violations).

## The rules as built

These are the exact rules and thresholds at version 0.1.0.

Start the member as usual. etcd is always started through `weir etcd`, which asks the other members first, and ends by replacing
itself with etcd, under the same process ID. It needs three members or more, and etcd 3.4.

| It finds | It does |
|---|---|
| Data, and a working majority of the others | Runs etcd on a port that clients do not know until it has caught up and its keys have the same checksum as another member's. Then starts it for good |
| Data that is older than the leader knows it was, that etcd exits on, or whose history is not the majority's | Moves it to `set-aside` in the member's data folder, in place of any earlier one, and goes on as with no data. Logs `etcd_data_unfit` and the reason |
| No data, and a working majority | Removes the member, adds it again as a learner, and promotes it once it has caught up. Logs `etcd_rejoining` and `etcd_rejoined` |
| No data, or data that etcd exits on, and no majority | Waits, without a vote. Logs `etcd_waiting` |
| No data at a majority of the members, and none at any that it can reach | Founds a new etcd with them: at once if all have answered, otherwise after 5 s. It has new IDs, so it refuses any member of the earlier etcd |
| Data, and no leader | First compares its log with those of the other members, whether they are starting or running. It waits without a vote until a majority has started whose logs have not forked from its own. It goes on without one after a minute, or after up to eight while a member is frozen or cut off. If it knows of a fork, it waits for as long as any member is out of reach. Logs `etcd_waiting` meanwhile |
| Data, and no majority without it | Runs etcd on a port that clients do not know, where it votes, until it is part of a majority and its keys have the same checksum as another member's. Logs `etcd_waiting` meanwhile. If the others get a majority without it first, it is checked as above. If it gets no majority for ten seconds while another member waits because of a fork and none is out of reach, it compares logs again |

`weir etcd` may be killed or paused at any point, and started again at once. It waits up to 10 s for its predecessor to let go of
the ports and the folder. It moves files that have no Raft log with them, or that are a learner's, to `left-over`. Both folders
may be deleted once the member is back. A member with an old disk that votes while it is being checked may help to elect one that
was behind. etcd has then [gone back in time](../docs/runbooks.md#etcd-has-lost-its-data).

A member may be frozen or cut off while the others found a new etcd. A small process that `weir etcd` leaves beside each member then
logs `etcd_shut_out` and makes the member's process run `weir etcd` again, under the same process ID, so that it rejoins. That
takes `ptrace` and an x86-64 processor. Without them it logs `etcd_not_relaunched` and ends the member, which rejoins when it is
started again, as `weir node` does. It does the same, and logs `etcd_stalled`, if the member hears the leader but commits none of its
entries for ten seconds. That happens when the other two go back to old disks while it runs.

Like a broker, a member refuses to listen beyond loopback without `security`, unless it has `insecure = true` or `--insecure`.

A member that you remove by hand adds itself again the next time that it is started.

### New certificates

A member logs `etcd_certificates_kept` if its new files are unusable. When the authority changes, each member waits a minute at most for one that is down before it restarts.
