# An etcd member with a forked log made the other two fork

**How it showed.** `test_it_rejoins_if_only_its_log_differs` failed one run in six on a starved machine. The forked member stayed in its
trial for a minute, and one of the two sound members never served again.

**Cause.** A Raft follower answers entries below its commit index with that index, and the leader takes this for an acknowledgement. The
forked member had committed more than the others, and voted in its trial, so whichever of them led could commit entries alone. Each sound
member restarts once, at the end of its trial. In the failed run each led while the other was restarting, so that they can have committed
different entries at one index, which is what the second one's endless wait looks like. Its client port then hung. That made each survey
of the forked member's take seconds, of which the trial's clock counts only one.

**Fix.** A member that finds no leader runs no etcd at first. Its launcher shows the index and a fingerprint of its last committed entry at
the peer port, and compares them with those of the other launchers (`LogComparison`). It starts its trial once a majority is there whose
logs have not forked from its own. A forked member thus stays out until the others have a leader, which then judges its data. A trial that
is left alone goes back to that wait.

**Test.** `LogComparison.*`, and `test_it_makes_no_majority_with_a_sound_member` in `tests/end_to_end/etcd_fork_test.py`. Without the fix,
a sound member served clients there with only the forked one beside it.

**Cost.** Members that start together take a few more polls of 50 ms. A member waits for up to a minute if too few are there or their
logs have forked, and then tries as before. A launcher has one more answer at its peer port, which an earlier build takes for a member with data.

**What failed.** A launcher cannot read the log of an etcd that is already running without a leader, and two logs show no fork before both
have committed past it. A forked member still votes in those cases, until a leader has judged it. They need a majority of the members to have
gone back in time.
