# A frozen broker woke after it had been replaced

**How it showed.** A broker froze and was replaced at a new address. When the old process woke, both acted under one name. Logs
went through hundreds of epochs, and a stale copy overwrote acknowledged events.

**Cause.** Replication assumes one process for each id. Peers accepted any process that claimed an id, and a broker went on
although the membership gave its name another address.

**Fix.** Each name has a tenure, which rises when it passes to a new address. Greetings carry it. A peer that knows of a later one
closes its links to the old process and tells it so. The old process exits on that word, or on reading the membership. A rebuild
of etcd counts a broker as done only in its present tenure. Clients are now also told when a neighbour's address changes, which
the new simulator round showed that they were not (seed 1564).

**Test.** `Identity.AReplacedBrokerThatWakesExits...`, `ABrokerThatIsReplacedWhileItRunsGivesWay`,
`AReplacedBrokerCannotEndARebuild...` and `AClientFollowsACluster...`, and the simulator's round `replaced`.

**Cost.** The membership, the greeting and the journal's copy of the directory gain fields. Two machines that use the same address
in their files [needed another fix](two-machines-share-an-address.md).

**Found by** the independent review of `6f17164`.
