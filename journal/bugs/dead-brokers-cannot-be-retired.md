# Two dead brokers could not be retired

**How it showed.** After a machine with two brokers died, retiring either waited for ever because the other was down.

**Cause.** `weir drain` took any other broker's absence as a reason to wait.

**Fix.** It does not if the broker to be drained is down itself, or if the absent one is draining too. It still waits until every
log has two copies.

**Test.** `ClusterHealth.ADeadBrokerHoldsUpOnlyTheDrainOfALiveOne...`.

**Cost.** None.

**Found by** the independent review of `6f17164`.
