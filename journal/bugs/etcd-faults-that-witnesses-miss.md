# Two faults of etcd that the witnesses miss

**Status: open.**

**How they show.** In each, two processes are given one session's name.

1. In a cluster of two sites, etcd forks so that both branches take writes, and the sites are cut off from each other.
2. etcd and one witness both go back, while every other broker that knows of the write is out of reach.

**Cause.** In the first, either site may confirm a write alone, so that it can outlive the other. In the second, the witnesses that answer overlap those that confirmed only in the one that has forgotten.

**What was tried.** For the first, an exact half was allowed to confirm only if it had the first witness. Three stories then failed, in which the survivor of two brokers or of two sites must go on:
`EtcdLoss.ABrokerWhoseOnlyPeerIsDead...`, `Operation.WhenASiteIsGoneForGood...` and `SiteOutage.FrozenHolders...`. So it was undone. It would be a fix, at the price of an operator's order after one such failure.
Nothing was tried for the second. It would take four of five witnesses for each check, so that a lost site would stop every restart.

**Test.** `ForkedEtcdInTwoSites.DoesNotYet...` and `EtcdAndAWitnessGoBack.IsNotYet...` are expected to fail.

**Found by** the developers, while they designed the witnesses.
