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

Three gaps were closed later:

- A forked member voted beside an etcd that was already running without a leader, since that shows no notice. Now its watchdog, or its launcher during a trial, reads
  its log and sends the notice to each member that is comparing. A running member counts only once it has done so. A member that knows of a fork no longer gives up
  after a minute while another is out of reach.
- Two members that had forked from each other both started if the third was behind both. Now only one may count on it: the one that is running, or else the one with the later term.
- A launcher's peer port was closed during its first round of questions, so two empty members could take it for absent. It now opens the port first.

A fourth was that two logs showed no fork before both had committed past it, since entries that are not committed may differ between sound members too. But Raft promises that a log which can win an election has every
committed entry, and of three members any two are a majority. So a notice now also gives the term and index at which its log ends. A member that the other would vote for, and that lacks the other's last committed entry, declares a fork.
If the other would not vote for it, only the other can lead the two, and that replaces entries which were never committed here.

**Test.** `LogComparison.*`, `test_it_shows_that_it_has_data...`, `test_it_makes_no_majority_with_it`, and the two `test_it_makes_no_majority_with_a_sound_member...` in `tests/end_to_end/etcd_fork_test.py`. Without the fix,
a sound member that has the same keys serves clients there with only the forked one beside it.

**Cost.** Members that start together take a few more rounds of questions. A round takes 50 ms if every machine answers, but up to 8 s while one is frozen or
cut off. With the third member frozen, two that started together served after 11 to 15 s instead of 3 s, and after 23 to 28 s instead of 3 s if one of them had long been
waiting. A member waits for a minute if too few are there, if their logs have forked, or if the one that it needs cannot call it, and then tries as before.
A slow round counts as one second, so that minute can last for eight. A launcher has one more answer at its peer port, which an earlier build takes for a member with data.
A member that is needed for a majority beside a running one starts about a second later, or a minute later if that one is of an earlier build. With the third member frozen, the
two had a majority after 10 s instead of 1 s. Two members that have forked from each
other make no majority until the third answers, if only with an empty folder.

**What failed.** With more than three members two votes are no majority, so that rule does not hold. There a fork is declared if the log that lacks the entry ends in a later term than any that the other member has heard of
(`LogComparison.SeesAForkThatOnlyOneOfFiveHasCommitted`). Otherwise two sound logs can look just the same. The fourth gap's fix has been tested only on made-up logs. A forked member also votes once its minute is over, beside
an etcd that is replaying its log and so looks empty, and [for ten seconds](running-etcd-member-stays-forked.md) if it forked while it ran. Each needs a majority of the members to
have gone back in time. Only a change to etcd's Raft, which takes the forked member's answer for an acknowledgement, would close them all.
The brokers therefore [act on only one branch](../forked-etcd.md) of an etcd that has forked.

**Found by** the end-to-end tests on a starved machine. A reviewer of the fix found the wait for a member that can make no calls, and the three gaps.
