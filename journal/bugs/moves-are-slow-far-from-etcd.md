# Far from etcd, logs keep moving and their brokers are not ready

**How it showed.** Seed 886 of the simulator broke `recovery` with "a4 is not ready", with the timing of [a change to the lease](slow-clock-prolongs-a-lease.md). Four brokers with small disks
were near to each other, and a second away from etcd and from a fifth. The simulator waits 30 s for a moment at which no log is changing holders, and saw none. No log was stuck, and nothing was lost.

**Cause.** There are two, and neither needs that change.

1. A broker that was full gets its logs back only after it has had room for [thirty round trips](small-disks-delay-recovery.md). Only round trips between brokers counted, although each step of a move
   waits for etcd. So logs followed a near broker that kept filling up.
2. Each step takes about five seconds on such a path, a move can have four steps, and a broker is not ready while any of its logs is in one. The moves that are needed, away from full disks and home
   again after a failover, can fill the 30 s by themselves.

**Fix.** For the first, the time that the log's latest read from etcd took counts as a round trip too. That helped little in this seed: of 200 variations, 66 still failed instead of 67.

For the second, a step that only suits the layout waits until the log's placement is twenty round trips to etcd old. So a log on its way home is settled for most of the time, and the cluster
is at rest for a while after a failover. Steps for a drain, away from a full or slow disk, or to separate the copies do not wait. Nor does the first step of a new log.

[A probe](../../experiments/long-path-from-seed-886.patch) runs that seed to the start of its long path, and goes on from there in 100 slightly different ways. It was also run with the wait for recovery beginning
up to 40 s later, so that the rest would not be judged only by the lull that it makes at first.

| Rest, in round trips | Runs that failed | Runs that failed with the later wait | Longest of those waits |
|---|---|---|---|
| None | 32 | 2 | Over 30 s |
| 10 | 0 | 0 | 29 s |
| 20 | 0 | 0 | 20 s |
| 30 | Not run | 0 | 23 s |

**Test.** `FullDisk.FarFromEtcdGetsItsLogsBack...` for the first cause. `FarFromEtcd.ALogIsSettledForMostOfItsWayHome` and seed 886 for the second.

**Cost.** Logs return up to 30 s later to a broker that was full, if etcd is far away or its latest answer was slow. Each step home after a failover takes twenty round trips to etcd longer, and 20 s at most.
That is lost in the two heartbeats that a step waits anyway, if etcd answers within 15 ms. No format changes.

**What failed.** With a rest before a new log's first step too, a new cluster far from etcd became ready and then unready again (`Status.IsHealthyWithSitesASecondApart`).

**Later.** A primary was still not ready while a step waited for etcd, although its log had two complete copies. Now it is (`FullDisk.FarFromEtcdLeavesItsPartnersReady...`). `weir status` still reports the log as not in sync.

**What remains.** Moves away from disks that keep filling have no rest, so they could still fill the simulator's 30 s.

**Found by** the simulator.
