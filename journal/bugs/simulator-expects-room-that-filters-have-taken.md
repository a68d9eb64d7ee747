# The simulator expected answers from a disk that filters had filled

**How it showed.** Two of 8,000 seeds with `--small-disks` failed at `66b1b202`. In 93000869 a subscribe had no answer while one disk was failing. In 93006580 "a client had not
found its broker" when the time for recovery was up.

**Cause.** The brokers did [as documented](../retention.md#the-rules-as-built), and the simulator was wrong. In 93000869 the workload had stored 71 kB of filters on disks with 70 kB of
room, and in 93006580 it had stored 69 kB in 89 kB. A disk must have room for them twice, so it stayed full although every stream was trimmed. The subscribe waited for room.
The client was a publisher that had opened while the disk was exhausted, and that waits for room too. The simulator [allowed for this](small-disks-delay-recovery.md) only in its last wait.

**Fix.** None is kept. Such a seed can still fail, and its trace then shows filters that take more than half of a disk. The limit itself is a known issue.

**Test.** Neither seed fails any more, since a change to the protocol changes what a seed does. Nor did 600 fresh seeds with `--small-disks`.

**Cost.** None.

**What failed.** For a while the waits for progress and for recovery lent such disks room, and waited once more. Both seeds then passed with the brokers' code
unchanged. But that could hide a stall from another cause, so a reviewer judged it less strict, and it was undone.

**Found by** the simulator.
