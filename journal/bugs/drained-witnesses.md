# Drained brokers stayed witnesses

**How it showed.** Three brokers were drained, said to be safe to stop, and stopped together. They were three of the five
witnesses, so failover and new names stopped.

**Cause.** Only retired brokers were passed over as witnesses, and `weir drain` did not ask about that role.

**Fix.** A witness that is draining is replaced like one that is down. `weir drain` waits until no broker counts on it. With fewer
than three brokers in service it may stay a witness, if the others can do without it.

**Test.** `EtcdLoss.BrokersThatWereDrainedMayAllBeStoppedAtOnce` and `ClusterHealth.ABrokerCannotBeSparedWhileAnyOther...`.

**Cost.** A drain may take a few seconds longer. A broker's report has a new field, `draining_witnesses`.

**Found by** the independent review of `6f17164`.
