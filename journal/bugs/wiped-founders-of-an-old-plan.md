# The wiped founders of an old plan found a new cluster

**How it showed.** etcd and all the brokers of a cluster's first plan lost their disks, while the brokers that had been added later were
down. Set up from the first plan again, they founded an empty cluster, and status called it healthy. The later brokers exited, with a
message that suggested emptying their folders, which held the last copies.

**Cause.** Nothing that the founders can read mentions the later brokers.

**Fix.** A broker whose etcd holds another cluster now calls its former peers before it exits, and status warns of that for an hour.
Its message says to keep the folder, and the operations guide has the steps that restore the old cluster from it. The founding itself
stayed open at first.

**Test.** `Identity.BrokersThatJoinedLaterKeepTheirData...` checks that their disks keep every byte, that status warns, and that the
steps bring an acknowledged event back. `Identity.ExpectedToFailFoundersThatAreAllWiped...` shows what is open.

**Cost.** Such a broker takes up to three seconds longer to exit.

**What failed.** No fix for the founding is possible. The founders have the same files as on the cluster's first day, their disks and
etcd are as empty as then, and every process that knows better is down. So they see exactly what they saw then, and any rule that makes
them wait now would have kept the cluster from ever forming. A permit that is used up by the first founding does not help, since the
old plan has it unused. Asking an operator to confirm every founding would tell the two apart, but a plan's commands must form a cluster
unaided. A permit that expires leaves the fault open until then, and strands a plan that is first used later. A note of the later brokers
beside the plan is lost with the machine, like the data folder. Nor can the two clusters be merged afterwards: each has given out the same offsets and IDs.

**Since closed by a rule.** A plan's commands no longer form a cluster unaided: only `weir init` founds one. The test is now
`Identity.FoundersThatAreAllWipedWaitForBrokersThatJoinedLater`. See [founding.md](../founding.md).

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
