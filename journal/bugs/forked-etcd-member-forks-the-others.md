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

The first version of this waited until every comparison was finished. A member that answered calls but could make none then kept two sound ones
from starting for a minute. A majority whose logs agree now gives the rest five seconds.

**Test.** `LogComparison.*`, and the two `test_it_makes_no_majority_with_a_sound_member...` in `tests/end_to_end/etcd_fork_test.py`. Without the fix,
a sound member that has the same keys serves clients there with only the forked one beside it.

**Cost.** Members that start together take a few more rounds of questions. A round takes 50 ms if every machine answers, but up to 8 s while one is frozen or
cut off. With the third member frozen, two that started together served after 11 to 15 s instead of 3 s, and after 23 to 28 s instead of 3 s if one of them had long been
waiting. A member waits for a minute if too few are there, if their logs have forked, or if the one that it needs cannot call it, and then tries as before.
A slow round counts as one second, so that minute can last for eight. A launcher has one more answer at its peer port, which an earlier build takes for a member with data.

**What failed.** A launcher cannot read the log of an etcd that is already running without a leader, and two logs show no fork before both
have committed past it. A forked member still votes in those cases, and once its minute is over, until a leader has judged it. They need a majority of the members to have
gone back in time. `test_it_is_not_yet_kept_from_making_a_majority_with_it` shows the first, and is expected to fail.

**Found by** the end-to-end tests on a starved machine. A reviewer of the fix found the wait for a member that can make no calls.
