# A fenced process got events after its group was recovered

**How it showed.** Two processes had one session.

**Cause.** A forced takeover did not wait for its fence.

**Fix.** It waits as any other does.

**Test.** `Recovered.AGroupTakesNoNewProcess...`.

**Cost.** A recovered group takes no new process until every stream is back or recovered. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
