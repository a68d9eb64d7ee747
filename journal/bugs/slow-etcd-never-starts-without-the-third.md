# Two etcd members that were slow to start never served while the third was down

**How it showed.** All three members were stopped, and two were started again with an etcd that took 12 s to start. Nobody was served in the 100 s that were watched. With 8 s they served.

**Cause.** The first member to finish [comparing logs](forked-etcd-member-forks-the-others.md) begins its trial, and is out of reach until its etcd has started. The second waits for that, begins its own trial, and is out of reach in turn.
A trial that had been alone for ten seconds went back to comparing logs, so the first ended just before the second's etcd answered. They went on like that by turns.

**Fix.** A trial that is alone waits for ten seconds more than its own etcd took to start. So the slower of two members always waits long enough for the other.

**Test.** `WithAnEtcdThatIsSlowToStart` in `etcd_fork_test.py`.

**Cost.** A trial that has been left alone keeps its vote for longer, by the time that its etcd took to start. A member that starts meanwhile still compares logs with it first.

**Found by** an independent tester of [another fix](slow-etcd-never-starts-beside-a-forked-member.md).
