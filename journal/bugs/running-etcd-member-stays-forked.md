# An etcd member whose log forked while it ran stayed stuck

**How it showed.** Two members were put back to copies of their folders that were a moment old, while the third went on running. The brokers carried on with the two.
The third answered but committed nothing, so status exited 1 and etcd could bear no failure, until that member was restarted.

**Cause.** The two elected a leader that lacked entries which the third had committed. Raft never replaces those. The launcher looks for such a fork only when a member starts.

**Fix.** The watchdog beside each member reads its commit index every second. If that stands still while the member hears a confirmed leader whose commit index
is another, ten times in a row, the member runs the launcher again. The launcher judges its data as at any start.

**Test.** `WhileItRuns` in `tests/end_to_end/etcd_fork_test.py`.

**Cost.** A few small requests a second for each member, and a linearizable read while it is idle. A sound member that takes no entry for ten seconds, as with a hung disk,
may be restarted too. In a test whose disk hung for 16 s at a time, it was restarted four times in 85 s, and kept its data and its ID.

**What remains.** The member [still votes](forked-etcd-member-forks-the-others.md) during those ten seconds. Two histories with the same terms and
different entries are not noticed until the member next starts.

**Why it votes.** `test_it_does_not_yet_withhold_its_vote` shows that, and is expected to fail. The member was only paused or cut off, and its own log is sound. A request for its vote may be the first thing that reaches its machine from the other
history, and etcd answers that by itself. So its own watchdog cannot be in time.

**What failed.** The one that asks for the vote can be stopped instead. A watchdog was built that ran the launcher again once its member had been without a leader for three checks in 750 ms, so that it compared logs before any election.
On real processes, with the forked member and its watchdog both paused, no vote was cast, and the fork was found. It was undone for two reasons:

- The harm needs no vote. If the sound member already leads when the forked one wakes, and the third then dies, the leader takes the forked member's answers for acknowledgements. It acknowledged 17 and 18 writes in six seconds, in two runs of two.
- A member without a majority no longer answers, so `test_without_a_majority_each_member_and_the_consequence_are_named` failed.

That leaves a change to etcd, or a filter on all of its Raft traffic. The brokers [act on only one branch](../forked-etcd.md), so the fork costs a rebuild and no data.

**Found by** an independent tester of the operator's tools.
