# The journal

Each entry records one decision or one set of measurements: the problem, the options with their numbers, the choice, and the wrong
guesses. [The documents](../docs) say what is true now, and the journal says how it came to be. Designs that lost are in
[experiments/](../experiments/README.md), and raw figures are in [bench/results/](../bench/results/README.md).

An entry opens with its status: it *stands*, it is *partly replaced* or *replaced* by a later entry, or it is a *record* of what was
measured or found at some commit. When a decision changes, update that status and leave the text below it as it was.

Some entries end with *The rules as built*, which has the exact thresholds that the documents leave out.

Entries keep the words of their time. In them a *position* is a log offset, and a *firm* is a tenant, except for the trading firms of the
Tidewater load. A log's *floor* is its low watermark, and a latency's *floor* is the least that the machines allow. A *beat* is one round
of batched sends, and a *rest* is the linger time after it. A *half failure* is a partial failure, such as a hung disk or one broken link.

## Replication and failover

| Entry | Subject | Status |
|---|---|---|
| [replication.md](replication.md) | How each log is kept on two brokers | Stands |
| [flush-policy.md](flush-policy.md) | When a publish is acknowledged | Partly replaced |
| [delivery-and-the-disk.md](delivery-and-the-disk.md) | When an event may be delivered | Partly replaced |
| [failure-detection.md](failure-detection.md) | How long a silent broker is waited for | Stands |
| [failover.md](failover.md) | How a lost broker's work is shared out | Stands |
| [hosts.md](hosts.md) | Keeping a log's copies on different machines | Stands |
| [links.md](links.md) | Broken links and long round trips | Stands |
| [client-detours.md](client-detours.md) | Clients behind a broken link | Stands |
| [slow-disks.md](slow-disks.md) | Slow disks and large snapshots | Stands |
| [disk.md](disk.md) | How log segments are written | Stands |
| [fault-model.md](fault-model.md) | Three limits that no fix can remove | Stands |
| [saved-marks.md](saved-marks.md) | Noticing that both disks are old, and IDs that never repeat | Stands |
| [orders.md](orders.md) | Recording an operator's order before it acts | Stands |
| [no-unsafe-modes.md](no-unsafe-modes.md) | Removing the settings that could lose events | Stands |
| [site-lease.md](site-lease.md) | The lease that stops a stream which has been given up | Stands |
| [fencing-at-the-source.md](fencing-at-the-source.md) | Fencing a deposed edge without a lease | Stands |
| [failover-at-peak-load.md](failover-at-peak-load.md) | Losing a broker at peak load | Stands |
| [third-copy.md](third-copy.md) | A third copy, so that a failover needs no snapshot | Stands |
| [positions.md](positions.md) | Not replaying what a client has had | Stands |
| [one-fault-delays.md](one-fault-delays.md) | Seven delays that one fault can cause | Stands |
| [steady-traffic.md](steady-traffic.md) | A shorter time-out after steady traffic | Stands |
| [deferred-backup-index.md](deferred-backup-index.md) | What a warm backup costs when nothing fails | Stands |
| [two-sites.md](two-sites.md) | Copies in two sites | Stands |
| [placement-by-load.md](placement-by-load.md) | Placing new sessions and publishers by load | Stands |

## etcd

| Entry | Subject | Status |
|---|---|---|
| [etcd.md](etcd.md) | How brokers send requests to etcd | Stands |
| [etcd-launcher.md](etcd-launcher.md) | Starting a member whose disk is empty, old or damaged | Stands |
| [etcd-going-back.md](etcd-going-back.md) | Recovering when etcd loses confirmed writes | Stands |
| [forked-etcd.md](forked-etcd.md) | When etcd forks | Stands |
| [names-and-listing.md](names-and-listing.md) | Telling a new name from a lost one | Stands |
| [founding.md](founding.md) | Founding a cluster, and credentials without etcd | Stands |

## Sessions and clients

| Entry | Subject | Status |
|---|---|---|
| [sessions.md](sessions.md) | When a filter change takes effect | Partly replaced |
| [catching-up.md](catching-up.md) | How a subscriber that is behind gets its events | Stands |
| [retention.md](retention.md) | When a session is ended | Partly replaced |
| [client.md](client.md) | The client library | Partly replaced |
| [gateways.md](gateways.md) | The STOMP gateway and the Python client | Partly replaced |
| [stomp.md](stomp.md) | STOMP headers, and the gateway's memory | Stands |
| [stomp-clients-and-dialects.md](stomp-clients-and-dialects.md) | Common STOMP clients, and other brokers' dialects | Stands |
| [many-durable-subscriptions.md](many-durable-subscriptions.md) | A thousand durable subscriptions on one connection | Stands |
| [success-is-never-inferred.md](success-is-never-inferred.md) | Reporting success only on proof | Stands |
| [accepting-a-gap.md](accepting-a-gap.md) | Going on after lost events | Stands |
| [standby-publishers.md](standby-publishers.md) | Sequence numbers and standby publishers | Stands |
| [last-values.md](last-values.md) | Last values and snapshots | Stands |
| [leaves-and-conflation.md](leaves-and-conflation.md) | Leaves and conflation | Stands |
| [replay-from-a-time.md](replay-from-a-time.md) | Replay from a time | Stands |
| [reconnection-storms.md](reconnection-storms.md) | Thousands of TLS clients connecting at once | Stands |
| [java-and-packages.md](java-and-packages.md) | The Java client, Python in batches, and packages | Stands |

## Matching and routing

| Entry | Subject | Status |
|---|---|---|
| [event-encoding.md](event-encoding.md) | How an event is encoded | Stands |
| [selector-parser.md](selector-parser.md) | How a selector is parsed and stored | Partly replaced |
| [misleading-input.md](misleading-input.md) | Selectors and text files that are not what they seem | Stands |
| [index.md](index.md) | The filter index | Stands |
| [summary-policy.md](summary-policy.md) | How filters are summarised for upstream brokers | Partly replaced |
| [shapes.md](shapes.md) | Loads other than Tidewater | Stands |
| [relays-or-mesh.md](relays-or-mesh.md) | Relays or a direct mesh | Stands |
| [relays.md](relays.md) | How relays are chosen and replaced | Partly replaced |
| [general-index.md](general-index.md) | One index for every shape of filter | Partly replaced |
| [flat-index.md](flat-index.md) | Grids, flat buckets and compiled checks | Partly replaced |
| [index-by-forms.md](index-by-forms.md) | Planning by forms, wide boxes and cheaper checks | Stands |
| [arithmetic.md](arithmetic.md) | Arithmetic in selectors | Stands |
| [random-loads.md](random-loads.md) | Loads that are drawn from a seed | Stands |
| [cliffs.md](cliffs.md) | Cliffs of unseen loads | Record |
| [self-feeding-overload.md](self-feeding-overload.md) | An overload that feeds itself | Stands |
| [summary-precision.md](summary-precision.md) | How precise a summary should be | Stands |
| [relays-follow-the-load.md](relays-follow-the-load.md) | Spreading and packing relays | Stands |
| [policies-under-overload.md](policies-under-overload.md) | Policies that must hold still in an overload | Stands |
| [even-lanes.md](even-lanes.md) | Lanes of equal weight, and why 80 brokers collapsed | Stands |
| [routing-table.md](routing-table.md) | Routing on every shape | Stands |

## Speed

| Entry | Subject | Status |
|---|---|---|
| [beats.md](beats.md) | Batching between brokers | Partly replaced |
| [last-hop.md](last-hop.md) | Batching writes to clients | Stands |
| [bursts.md](bursts.md) | What a broker does in a burst | Partly replaced |
| [hops.md](hops.md) | Where an event waits | Stands |
| [changes.md](changes.md) | The cost of a filter change | Stands |
| [memory.md](memory.md) | The heap | Stands |
| [heartbeats.md](heartbeats.md) | The cost of an idle broker | Stands |
| [load-generator.md](load-generator.md) | The load generator | Stands |
| [rounds.md](rounds.md) | Delivering in rounds, on a pool of workers | Stands |
| [round-costs.md](round-costs.md) | What a round costs | Partly replaced |
| [cost-of-a-delivery.md](cost-of-a-delivery.md) | The cost of a delivery | Stands |
| [matching-early.md](matching-early.md) | Matching while a round lingers | Stands |
| [write-budget.md](write-budget.md) | A budget for writes to clients | Stands |
| [io-threads.md](io-threads.md) | Sockets and TLS on other threads | Partly replaced |
| [sockets-on-workers.md](sockets-on-workers.md) | Sockets as jobs in the workers' pool | Stands |
| [tls-records.md](tls-records.md) | TLS records without OpenSSL's connection object | Not adopted |
| [linger.md](linger.md) | One rule for batching | Partly replaced |
| [changes-on-workers.md](changes-on-workers.md) | Changes of filter on workers | Partly replaced |
| [cost-of-a-change.md](cost-of-a-change.md) | The cost of a change, on all threads | Stands |
| [pace-of-changes.md](pace-of-changes.md) | The pace of changes | Stands |
| [upkeep-out-of-bursts.md](upkeep-out-of-bursts.md) | Keeping upkeep out of bursts | Stands |
| [events-first.md](events-first.md) | Events go first in a burst | Stands |
| [where-the-time-goes.md](where-the-time-goes.md) | Timing each hop | Stands |
| [bytes-in-transit.md](bytes-in-transit.md) | The bytes from a publisher to an edge | Stands |
| [cheap-clients.md](cheap-clients.md) | Cheaper clients and a cheaper load generator | Partly replaced |
| [a-thousand-brokers.md](a-thousand-brokers.md) | Starting 1,000 brokers | Stands |
| [a-thousand-brokers-at-work.md](a-thousand-brokers-at-work.md) | What 1,000 brokers do besides their load | Stands |

## Security and operation

| Entry | Subject | Status |
|---|---|---|
| [security.md](security.md) | TLS, credentials, entitlements and quotas | Partly replaced |
| [tenants.md](tenants.md) | Isolating tenants from each other | Stands |
| [filter-costs.md](filter-costs.md) | Limiting what a tenant's filters cost | Stands |
| [costly-tenants.md](costly-tenants.md) | Letting a costly tenant fall behind alone | Stands |
| [fatal-sessions.md](fatal-sessions.md) | Sessions that crash a broker | Stands |
| [floods.md](floods.md) | Floods of unauthenticated connections | Stands |
| [monitoring.md](monitoring.md) | Metrics, explanations and the console | Stands |
| [status.md](status.md) | What `weir status` proves | Stands |
| [settings.md](settings.md) | The ranges of settings | Stands |
| [names.md](names.md) | Plain names, with the old and new words | Stands |
| [edge-parts.md](edge-parts.md) | The parts of the edge, and who owns which state | Stands |
| [dispatcher-parts.md](dispatcher-parts.md) | The parts of the Dispatcher | Stands |
| [formats.md](formats.md) | Messages and stored records that can gain fields | Stands |
| [administration.md](administration.md) | Administering many tenants | Stands |
| [hosts-as-they-are.md](hosts-as-they-are.md) | Names, certificates and limits on real hosts | Stands |
| [declaring-settings.md](declaring-settings.md) | Declaring settings and counters | Stands |
| [log-parts.md](log-parts.md) | The parts of a replica and of a local log | Stands |
| [build-and-ci.md](build-and-ci.md) | A faster build, and CI | Stands |

## Measurements

| Entry | Subject | Status |
|---|---|---|
| [baseline.md](baseline.md) | The first version that worked | Record |
| [cpu.md](cpu.md) | Where processor time went | Record |
| [measurements-on-one-machine.md](measurements-on-one-machine.md) | Every target, on one machine | Record |
| [measurements-on-80-machines.md](measurements-on-80-machines.md) | Every target, on 80 machines | Record |
| [real-machines.md](real-machines.md) | What broke on many machines | Record |
| [capacity.md](capacity.md) | What limits a cluster's capacity | Record |
| [half-failures-cost.md](half-failures-cost.md) | What the later defences cost | Record |
| [rivals.md](rivals.md) | A comparison with ActiveMQ and NATS | Record |
| [measurements-with-threads.md](measurements-with-threads.md) | The redesign, step by step, on a quiet machine | Record |
| [threads-on-27-machines.md](threads-on-27-machines.md) | The redesign on 27 machines | Record |

## Finding bugs

| Entry | Subject | Status |
|---|---|---|
| [bugs/](bugs/README.md) | Each bug of the last review: its cause, its fix, its test and its cost | Record |
| [bugs-found-by-simulation.md](bugs-found-by-simulation.md) | Bugs that the simulator found | Record |
| [simulated-stalls.md](simulated-stalls.md) | Stalls on long paths and nearly full disks | Record |
| [audit.md](audit.md) | The black-box test of the promises | Stands |
| [final-check.md](final-check.md) | Five rounds of checks under crashes | Record |
| [half-failures-check.md](half-failures-check.md) | Checks under partial failures | Record |
| [checking-the-rules-clients.md](checking-the-rules-clients.md) | An independent check of the rules for clients | Record |
| [checking-threads-and-failover.md](checking-threads-and-failover.md) | An independent check of the redesign | Record |
| [checking-the-index-and-positions.md](checking-the-index-and-positions.md) | An independent check of the index and of positions | Record |
| [checking-keys-and-widening.md](checking-keys-and-widening.md) | An independent check of keys, replay and widening | Record |
| [closing-check.md](closing-check.md) | An independent check of the unreleased speed work | Record |
| [fresh-clone.md](fresh-clone.md) | A newcomer's first hour | Record |

## The fixes of 0.3.0

| Entry | Subject | Status |
|---|---|---|
| [changing-entitlements.md](changing-entitlements.md) | Changing an entitlement without losing data by surprise | Stands |
| [cost-of-the-fixes.md](cost-of-the-fixes.md) | What the fixes of 0.3.0 cost | Record |
| [last-checks-of-the-fixes.md](last-checks-of-the-fixes.md) | The last checks of those fixes, with every failure | Record |
| [exact-positions.md](exact-positions.md) | Exact positions, and confirming in one place | Stands |
| [histories.md](histories.md) | A position belongs to one history | Stands |
| [key-equality.md](key-equality.md) | When two keys are the same | Stands |

## Speed work that is not in the product

| Entry | Subject | Status |
|---|---|---|
| [unreleased-speed-work.md](unreleased-speed-work.md) | What it was, and its measurements | Not in the product |
| [batch-references.md](batch-references.md) | A backup takes batches from its own copy | Not in the product |
| [delay-of-a-change.md](delay-of-a-change.md) | The delay of a change | Not in the product |
| [falling-behind.md](falling-behind.md) | Being behind must not make work dearer | Not in the product |
| [fewer-wakings.md](fewer-wakings.md) | Longer slices on fewer threads | Not in the product |
| [holding.md](holding.md) | Holding events on the workers | Not in the product |
| [moves-that-repay.md](moves-that-repay.md) | Moving filters only when that repays | Not in the product |
| [prepared-additions.md](prepared-additions.md) | Preparing additions beside matching | Not in the product |
| [straight-to-the-backup.md](straight-to-the-backup.md) | Clients go straight to the backup | Not in the product |
| [threads-on-80-machines.md](threads-on-80-machines.md) | The redesign on 80 machines | Not in the product |
| [waits-in-a-large-site.md](waits-in-a-large-site.md) | Packets and waits in a large site | Not in the product |
| [waits-in-series.md](waits-in-series.md) | What each wait buys | Not in the product |
