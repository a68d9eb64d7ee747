# The simulator expected answers from a disk that filters had filled

**How it showed.** Two of 8,000 seeds with `--small-disks` failed at `66b1b202`. In 93000869 a subscribe had no answer while one disk was failing. In 93006580 "a client had not
found its broker" when the time for recovery was up.

**Cause.** The brokers did [as documented](../../docs/disk.md#a-full-disk), and the simulator was wrong. In 93000869 the workload had stored 71 kB of filters on disks with 70 kB of
room, and in 93006580 it had stored 69 kB in 89 kB. A disk must have room for them twice, so it stayed full although every stream was trimmed. The subscribe waited for room.
The client was a publisher that had opened while the disk was exhausted, and that waits for room too. The simulator [allowed for this](small-disks-delay-recovery.md) only in its last wait.

**Fix.** Its waits for progress and for recovery now follow the same rule. If one runs out while a change from before that wait is still waiting for room, and filters take more than half of a full broker's room,
the disks are lent room. The same condition must then be met in the same time, and the run goes on with the small disks. The wait for recovery lends room only if
nothing but a client is missing: the logs and the witnesses must recover without it.

**Test.** Both seeds failed before this change and passed after it, with the brokers' code unchanged. They are not kept as tests, since a change to the protocol changes what a seed does.

**Cost.** In such a run, a stall from another cause goes unnoticed if it also ends once the disks have room.

**Found by** the simulator.
