# The journal

One file for each decision: the problem, the options with their numbers, the choice, and the wrong guesses.

| | |
|---|---|
| The protocol | [Replication](replication.md), [delivery and the disk](delivery-and-the-disk.md), [sessions and changes](sessions.md), [relays](relays.md), [catching up](catching-up.md), [retention](retention.md), [failover](failover.md), [broken links and long paths](links.md), [clients behind a broken link](client-detours.md), [the client](client.md), [hosts](hosts.md), [starting etcd](etcd-launcher.md), [etcd going back in time](etcd-going-back.md), [slow disks and large snapshots](slow-disks.md), [the limits of settings](settings.md) |
| Matching and routing | [Event encoding](event-encoding.md), [the selector parser](selector-parser.md), [the index](index.md), [summaries](summary-policy.md), [loads of other shapes](shapes.md) |
| Trade-offs built both ways | [Relays or a mesh](relays-or-mesh.md), [the last hop](last-hop.md), [flushing](flush-policy.md), [failure detection](failure-detection.md) |
| Speed | [The baseline](baseline.md), [what the defences cost](half-failures-cost.md), [processor time](cpu.md), [changes](changes.md), [beats](beats.md), [bursts](bursts.md), [where an event waits](hops.md), [memory](memory.md), [idle brokers](heartbeats.md), [the disk](disk.md), [etcd](etcd.md), [real machines](real-machines.md), [rivals](rivals.md), [the load generator](load-generator.md) |
| Finding bugs | [Simulation](bugs-found-by-simulation.md), [its last stalls](simulated-stalls.md), [the audit](audit.md), [the final check](final-check.md), [the check of half failures](half-failures-check.md) |
| For member firms | [Security](security.md), [keeping firms apart](tenants.md), [what filters cost](filter-costs.md), [STOMP and Python](gateways.md), [STOMP headers and memory](stomp.md), [floods from strangers](floods.md), [monitoring](monitoring.md), [what `weir status` proves](status.md) |
