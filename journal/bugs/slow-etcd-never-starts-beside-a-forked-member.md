# Two sound etcd members that were slow to start never served beside a forked one

**How it showed.** One member had forked, and each etcd took 6 to 12 s to start. Nobody was served in the 150 s that were watched, in 8 runs of 8. Before
[an earlier fix](etcd-waits-a-minute-after-a-fork.md), etcd had served within 49 s.

**Cause.** That fix ends a trial that gets no majority for ten seconds while a member waits because of a fork. The ten seconds ran while the trial's own etcd, or its
partner's, was still starting. So the two sound members ended their trials by turns.

**Fix.** That time counts only while the trial's own etcd answers as a voter and no member is out of reach.

**Test.** `LogComparison.ATrialIsNotPutInDoubtWhileItsPartnersEtcdMayBeStarting`. The rule for the trial's own etcd was checked only by hand, with a wrapper that delays etcd.

**Cost.** While a member is down, a trial does not go back to comparing logs because of a fork. Of three members, the other two have no sound majority then anyway. Of five, they may wait a minute, as before that fix.

**Found by** an independent tester of that fix.
