# Three seeds in which a client waits for too long

**How it showed.** At `66b1b202`, one of 80,000 fresh seeds failed, and two of 8,000 with `--small-disks`. In seeds 92023225 and 93006580 a
client had not found its broker when the time for recovery was up. In 93000869 a subscribe had no answer while one disk was failing. None
reported a lost event or a wrong answer.

**Cause.** They have not been traced.

**Fix.** None yet, and none has been tried.

**Test.** `tests/known_issues/rare-stalls-in-the-simulator` runs those seeds, and is expected to fail.

**Cost.** None.

**Found by** the simulator.
