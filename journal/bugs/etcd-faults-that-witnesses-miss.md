# Two faults of etcd that the witnesses missed

**How they showed.** In each, two processes were given one session's name.

1. In a cluster of two sites, etcd forked so that both branches took writes, and the sites were cut off from each other.
2. etcd and one witness both went back, while every other broker that knew of the write was out of reach.

**Cause.** In the first, both branches passed their checks, since neither had been written to. Then each site confirmed a write alone, as it may so that it can outlive the other.
In the second, the witnesses that answered overlapped those that had confirmed only in the one that had forgotten.

**Fix.** For the first, a check begins with a write wherever the witnesses can be split in halves, and leaves that on the disks of more than half. No write of another branch can then be confirmed.

For the second, a witness says if it has not finished a check since it started. A check must hold without any one such witness, unless all witnesses but one have answered.

**Test.** `ForkedEtcdInTwoSites.*` and `EtcdAndAWitnessGoBack.*`.

**Cost.** With two sites, or two or four witnesses, each broker writes to etcd once after a break in contact, and so cannot use an etcd that refuses writes. If one of five witnesses restarts while two are
out of reach and have not been replaced, checks wait for one of those, or for `weir rebuild-etcd --without`. So a stopped cluster may need that order to start without one of three sites: its brokers see just what they see in the second fault.
A poll has one more purpose, and its reply one more field.

**What failed.** For the first, an exact half was allowed to confirm only if it had the first witness. The survivor of two brokers or two sites then needed an operator, so that was undone.

For the second, the exception for one silent witness was left out. Five stories then failed, such as `SharedHosts.AWitnessThatRestartsDuringADrain...`, so it was put back.

**What remains.** [Larger quorums](stopped-cluster-cannot-start-without-a-site.md) have since narrowed both the cost and this. With two sites, two hosts or under four witnesses, two can confirm a write. If one of them goes back with etcd and the other is down, the rest see exactly what they would after a plain restart
beside a dead broker, from which they must go on unaided. `EtcdAndOneOfThreeWitnessesGoBack.*` is expected to fail.

**Found by** the developers, while they designed the witnesses.
