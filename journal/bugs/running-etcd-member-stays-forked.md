# An etcd member whose log forked while it ran stayed stuck

**How it showed.** Two members were put back to copies of their folders that were a moment old, while the third went on running. The brokers carried on with the two.
The third answered but committed nothing, so status exited 1 and etcd could bear no failure, until that member was restarted.

**Cause.** The two elected a leader that lacked entries which the third had committed. Raft never replaces those. The launcher looks for such a fork only when a member starts.

**Fix.** The watchdog beside each member reads its commit index every second. If that stands still while the member hears a confirmed leader whose commit index
is another, ten times in a row, the member runs the launcher again. The launcher judges its data as at any start.

**Test.** `WhileItRuns` in `tests/end_to_end/etcd_fork_test.py`.

**Cost.** A few small requests a second for each member, and a linearizable read while it is idle. A sound member that takes no entry for ten seconds, as with a hung disk,
may be restarted too. In a test whose disk hung for 16 s at a time, it was restarted four times in 85 s, and kept its data and its ID.

**What failed.** Nothing else was tried. The member [still votes](forked-etcd-member-forks-the-others.md) during those ten seconds. Two histories with the same terms and
different entries are not noticed until the member next starts.

**Why it votes.** `test_it_does_not_yet_withhold_its_vote` shows that, and is expected to fail. The member was only paused or cut off, and its own log is sound. A request for its vote may be the first thing that reaches its machine from the other
history, and etcd answers that by itself. So no watchdog can be in time. Only a change to etcd, or a filter on all of its Raft traffic, could stop the vote. Neither has been tried.

**Found by** an independent tester of the operator's tools.
