# A machine that came back empty founded a new cluster

**How it showed.** A host with two of three brokers and the only etcd member lost its disks. Its brokers founded an empty cluster,
served clients from it, and shut out the host that had all the data.

**Cause.** A majority of the first witnesses was enough to found a cluster, and they could all be on one host.

**Fix.** A cluster is founded only once every founder has answered as a member of it. One with data never does, and rebuilds the
old cluster instead. `weir plan` lists brokers that are added later as founders too, so that a cluster which has grown is covered.
`weir rebuild-etcd --without` overrides the wait.

**Test.** `Identity.EmptyBrokersFoundNoClusterWhileAFounderThatMayHaveDataIsSilent` and `Plan.ABrokerAddedLater...`.

**Cost.** A new cluster waits for its last broker. A machine that is set up again from a plan older than the cluster's growth does
[not know whom to wait for](wiped-founders-of-an-old-plan.md).

**Found by** the independent review of `6f17164`.
