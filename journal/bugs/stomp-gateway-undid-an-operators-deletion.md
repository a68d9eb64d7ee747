# A gateway undid an operator's deletion

**How it showed.** A STOMP client sent a durable SUBSCRIBE while opens had to wait, and hung up. `weir session delete` began a second later, and exited 0. The gateway was
still asking for the dead client, and created the session again with its filter. That happened to 13 of 16 sessions. No event was lost.

**Cause.** Only a deletion with a rank [was listed](stomp-old-connection-brings-back-subscription.md), and only the gateway's own have one.

**Fix.** A deletion without a rank is given one, if the session has a rank and the log would obey it. That is the revision of a first write to the list.

**Test.** `NameResolverTest.ADeletionWithoutARankOutranksEveryEarlierConnection`, and `tests/promises`.

**Cost.** Such a deletion needs etcd, for two writes. A live connection from before it must connect again to create that subscription.

**What was not chosen.** The gateway could stop asking once its client has hung up. That leaves a gateway that has stalled, or has not yet read as far as the hang-up.

**Found by** the independent check, with seed 183375.
