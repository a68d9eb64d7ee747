# etcd served nobody for a minute after a fork

**How it showed.** In one run of the promise check, seed 125933, all three etcd members came back with old disks, and two were restarted 7 s
later. One member saw a fork and withheld its vote, and the other two served nobody. etcd came back by itself, but one member was still out
of service at the check's limit of 75 s. It was replaced after the check had restarted everything. Nothing was lost, and no answer was
wrong.

**Cause.** A forked member was in its trial while the two sound ones [compared logs](forked-etcd-member-forks-the-others.md). The first of those began its trial, and from then on sent notices without its verdict
that the third had forked. The second took it for a member that is behind the fork, which only one side may count on, and left it to the forked one. So a sound member ran with only a forked one beside it, until
the second had waited its minute.

**Fix.** A trial goes on sending the verdicts that it had reached. Three more changes close other ways into the same state:

- A trial that gets no majority for ten seconds, while a member waits that knows of a fork, goes back to comparing logs. That takes away a forked member's vote. A trial that began only because its minute was over does not go back,
  or such trials might never run at the same time.
- A trial shows its log as it is now. It used to show the one that it began with, which could agree with a member that had forked from it since.
- If two of three members lack entries that the third has committed, one of the two starts last, so that they do not elect each other. Raft rules that state out unless disks have gone back.

**Test.** `BesideAMemberThatWaits` and `BesideATrialThatHasGoneOn` in `etcd_fork_test.py`, and `LogComparison.OneOfTwoThatLack...`. In a loop, three members under load were put back to disks of different ages, and two were
restarted within 7 s. Before the fix, etcd served nobody for a minute in 11 of 78 rounds, and for over 100 s in two more. After it, etcd served within 11 s in 240 of 243 rounds.

**Cost.** A trial reads its log again whenever another member is waiting and there is no leader. The member that starts last waits for up to five seconds.

**What is left.** In the other three rounds all three logs had forked, and etcd served nobody for the 100 s that were watched. Two members can still elect each other just as the third starts, which then
[votes with a forked log](forked-etcd-member-forks-the-others.md) and lets each of them commit alone. No majority shares a log after that, and the operator had to empty all three.
Now members that all find every pair of logs forked set their data aside after five seconds, and the brokers rebuild etcd (`AllThree` in `etcd_fork_test.py`). If one is restarted just as the others do so, it keeps its data and
must be emptied. Going on from one of the logs was not tried: the brokers would rebuild that too, unless it happened to have every confirmed write.

**Found by** an independent checker of the promises.
