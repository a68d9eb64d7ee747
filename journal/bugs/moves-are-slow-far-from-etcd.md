# Far from etcd, logs keep moving and their brokers are not ready

**How it showed.** Seed 886 of the simulator broke `recovery` with "a4 is not ready", with the timing of [a trial change to the lease](slow-clock-prolongs-a-lease.md). Four brokers with small disks
were near to each other, and a second away from etcd and from a fifth. The simulator waits 30 s for a moment at which no log is changing holders, and saw none. No log was stuck, and nothing was lost.

**Cause.** There are two, and neither needs that change.

1. A broker that was full gets its logs back only after it has had room for [thirty round trips](small-disks-delay-recovery.md). Only round trips between brokers counted, although each step of a move
   waits for etcd. So logs followed a near broker that kept filling up.
2. Each step takes about five seconds on such a path, a move can have four steps, and a broker is not ready while any of its logs is in one. The moves that are needed, away from full disks and home
   again after a failover, can fill the 30 s by themselves.

**Fix.** For the first, the time that the log's latest read from etcd took counts as a round trip too. The second is open, and the seed still fails with the trial lease.

[A probe](../../experiments/long-path-from-seed-886.patch) runs that seed to the start of its long path, and goes on from there in 200 slightly different ways. So many did not come to rest in time:

| Lease from then on | Without the fix | With it |
|---|---|---|
| The present one | 48 | 32 |
| The trial one | 67 | 66 |

So the fix helps little in this case. Given more time, all of 60 such runs with the fix and the trial lease came to rest, the last after 37 s.

**Test.** `FullDisk.FarFromEtcdGetsItsLogsBack...` for the first cause. `FullDisk.FarFromEtcdStillMakes...` shows the second, and is expected to fail.

**Cost.** Logs return up to 30 s later to a broker that was full, if etcd is far away or its latest answer was slow. No format changes.

**What remains.** Nothing has been tried for the second cause. A broker could stay ready during a planned move, which keeps two complete copies. The simulator would still want all logs at rest at
one moment, so either moves must take fewer round trips, or its check must be replaced by one that is as strict and follows each log by itself. Until then any change of timing may make a seed fail in this way.

**Found by** the simulator.
