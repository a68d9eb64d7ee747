# `weir recover --empty` ignored the events on a retired broker

**How it showed.** A holder died and was retired. Later both new holders lost their disks, and the retired broker was started again
with its copy. `weir recover --empty` began the log from nothing, and a session got none of the 40 events that the copy had. It was told of
the loss.

**Cause.** Neither the comparison of copies nor the search for missing entries asked a retired broker, unless the placement named it.

**Fix.** Both ask every broker, and wait for a retired one as for any other, until it answers or the call fails.

**Test.** `StaleCopy.OnARetiredBrokerSuppliesItsEventsToARecovery`.

**Cost.** If a retired broker's address is silent, an order to recover can take up to 2 s longer, and a search for an entry that no holder
has waits for that call to time out. If the address now belongs to another cluster, both log `foreign_peer` during such a search.

**Found by** an independent tester of the operator's tools, by reading. The simulator then showed it.
