# An old order left a running broker out of a rebuild of etcd

**How it showed.** It was found by reading. `weir rebuild-etcd --without a1` timed out because another broker was down too. Then both were
started. If `a1` was the last to do its part, it was retired although it was running, and the rebuild ended without what only it knew. A request
that was held up in the network could do the same.

**Cause.** Only the command checked that the broker was stopped, and only before it gave the order. The order then stood for as long as the rebuild.

**Fix.** The broker that has the order dials those that it is to leave out. It retires one only while calls to it fail.

**Test.** `EtcdLoss.ARebuildDoesNotLeaveOutABrokerThatHasComeBackSinceItWasGivenUp`.

**Cost.** A rebuild without a silent broker takes up to `heartbeat_timeout` longer. One that is running but cannot reach etcd must be stopped first,
as the guide already said.

**What failed.** Dropping the order as soon as the broker was seen to be linked. A link outlives its peer for a moment, so a true order was dropped too.

**Found by** a developer who was reading the code.
