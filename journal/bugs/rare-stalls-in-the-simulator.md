# Three seeds in which a client waits for too long

**How it showed.** At `66b1b202`, one of 80,000 fresh seeds failed, and two of 8,000 with `--small-disks`. In seeds 92023225 and 93006580 a
client had not found its broker when the time for recovery was up. In 93000869 a subscribe had no answer while one disk was failing. None
reported a lost event or a wrong answer.

**Cause.** The two with small disks were [faults of the simulator](simulator-expects-room-that-filters-have-taken.md). In the other, both of the
cluster's brokers were replaced at new addresses while an application was still reading what the first had sent it over a stalled link. That is [client-knows-only-replaced-brokers](client-knows-only-replaced-brokers.md).

**Fix.** None is possible for that. The simulator restarts such an application only if it had no connection at all. That exception has not been widened, so
such a seed still fails.

**Test.** `tests/known_issues/client-knows-only-replaced-brokers` runs that seed, and is expected to fail.

**Cost.** None.

**Found by** the simulator.

**Since then.** That script has given way to the stories named in [client-knows-only-replaced-brokers](client-knows-only-replaced-brokers.md).
