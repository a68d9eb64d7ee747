# The journal

Each entry records one decision or one set of measurements: the problem, the options with their numbers, the choice, and the wrong
guesses. [The documents](../docs) say what is true now, and the journal says how it came to be. Designs that lost are in
[experiments/](../experiments/README.md), and raw figures are in [bench/results/](../bench/results/README.md).

An entry opens with its status: it *stands*, it is *partly replaced* or *replaced* by a later entry, or it is a *record* of what was
measured or found at some commit. When a decision changes, update that status and leave the text below it as it was.

Some entries end with *The rules as built*, which has the exact thresholds that the documents leave out.

The steps between `692bf544` and `0824dd0a` were squashed, so the commits that entries name from that stretch cannot be checked out.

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
| [slow-brokers.md](slow-brokers.md) | When a slow broker gives up its roles, and wrong clocks | Stands |
| [disk.md](disk.md) | How log segments are written | Stands |
| [fault-model.md](fault-model.md) | Limits that no fix can remove | Partly replaced |
| [saved-marks.md](saved-marks.md) | Noticing that both disks are old, and IDs that never repeat | Stands |
| [orders.md](orders.md) | Recording an operator's order before it acts | Stands |
| [best-copy.md](best-copy.md) | No order discards the best copy | Stands |
| [no-unsafe-modes.md](no-unsafe-modes.md) | Removing the settings that could lose events | Stands |
| [site-lease.md](site-lease.md) | The lease that stops a stream which has been given up | Stands |
| [fencing-at-the-source.md](fencing-at-the-source.md) | Fencing a deposed edge without a lease | Stands |
| [failover-at-peak-load.md](failover-at-peak-load.md) | Losing a broker at peak load | Stands |
| [third-copy.md](third-copy.md) | A third copy, so that a failover needs no snapshot | Stands |
| [positions.md](positions.md) | Not replaying what a client has had | Stands |
| [one-fault-delays.md](one-fault-delays.md) | Seven delays that one fault can cause | Stands |
| [steady-traffic.md](steady-traffic.md) | A shorter time-out after steady traffic | Stands |
| [deferred-backup-index.md](deferred-backup-index.md) | What a warm backup costs when nothing fails | Partly replaced |
| [two-sites.md](two-sites.md) | Copies in two sites | Stands |
| [placement-by-load.md](placement-by-load.md) | Placing new sessions and publishers by load | Stands |

## etcd

| Entry | Subject | Status |
|---|---|---|
| [etcd.md](etcd.md) | How brokers send requests to etcd | Stands |
| [etcd-launcher.md](etcd-launcher.md) | Starting a member whose disk is empty, old or damaged | Stands |
| [etcd-going-back.md](etcd-going-back.md) | Recovering when etcd loses confirmed writes | Stands |
| [forked-etcd.md](forked-etcd.md) | When etcd forks | Stands |
| [rebuild-after-a-restore.md](rebuild-after-a-restore.md) | Keeping folders that missed a restore out of a rebuild | Stands |
| [backups.md](backups.md) | Backing up a running cluster | Stands |
| [names-and-listing.md](names-and-listing.md) | Telling a new name from a lost one | Stands |
| [founding.md](founding.md) | Founding a cluster, and credentials without etcd | Stands |

## Sessions and clients

| Entry | Subject | Status |
|---|---|---|
| [slightly-wrong-input.md](slightly-wrong-input.md) | Titles above tables, misspelt instructions, and what editors add unseen | Stands |
| [seams.md](seams.md) | How the edge, the protocol and the server are divided into files | Stands |
| [sessions.md](sessions.md) | When a filter change takes effect | Partly replaced |
| [catching-up.md](catching-up.md) | How a subscriber that is behind gets its events | Stands |
| [retention.md](retention.md) | When a session is ended | Partly replaced |
| [excused-loads.md](excused-loads.md) | Bounding a wait for loading that is not the session's fault | Stands |
| [client.md](client.md) | The client library | Partly replaced |
| [callbacks-and-full-windows.md](callbacks-and-full-windows.md) | What a callback does when the window is full | Stands |
| [library-threads-and-exit.md](library-threads-and-exit.md) | The client's threads: signals, class loaders and exit | Stands |
| [publishers-never-stop-a-connection.md](publishers-never-stop-a-connection.md) | Throttling a publisher while its connection is read | Stands |
| [gateways.md](gateways.md) | The STOMP gateway and the Python client | Partly replaced |
| [stomp.md](stomp.md) | STOMP headers, and the gateway's memory | Stands |
| [stomp-clients-and-dialects.md](stomp-clients-and-dialects.md) | Common STOMP clients, and other brokers' dialects | Stands |
| [many-durable-subscriptions.md](many-durable-subscriptions.md) | A thousand durable subscriptions on one connection | Stands |
| [success-is-never-inferred.md](success-is-never-inferred.md) | Reporting success only on proof | Stands |
| [accepting-a-gap.md](accepting-a-gap.md) | Going on after lost events | Partly replaced |
| [filters-at-a-gap.md](filters-at-a-gap.md) | Giving filters with `accept_gap`, and accepting a restore once | Stands |
| [standby-publishers.md](standby-publishers.md) | Sequence numbers and standby publishers | Stands |
| [shared-snapshots.md](shared-snapshots.md) | Waiting snapshots share one pass over the last values | Stands |
| [last-values.md](last-values.md) | Last values and snapshots | Stands |
| [late-snapshots.md](late-snapshots.md) | A stream keeps replaced values for the sessions that are behind | Stands |
| [cost-of-keys.md](cost-of-keys.md) | What keys and leaves cost at full load | Partly replaced |
| [replaced-values-on-demand.md](replaced-values-on-demand.md) | Sending replaced values only where somebody wants leaves | Stands |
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
| [arithmetic.md](arithmetic.md) | Arithmetic in selectors | Partly replaced |
| [random-loads.md](random-loads.md) | Loads that are drawn from a seed | Stands |
| [cliffs.md](cliffs.md) | Cliffs of unseen loads | Record |
| [two-loads-that-fell-behind.md](two-loads-that-fell-behind.md) | Where the time goes on two random loads, and why more shards would not cure them | Record |
| [hard-loads.md](hard-loads.md) | Which forms of selector make matching linear | Record |
| [trees-of-constants.md](trees-of-constants.md) | Indexing formulas that have subscribers' own constants | Stands |
| [bit-table.md](bit-table.md) | Testing the filters that rows are slow on against 512 events at once | Stands |
| [plans-without-events.md](plans-without-events.md) | What the index guesses before it has seen an event | Stands |
| [prechecks.md](prechecks.md) | Trying one event against 64 of the bit table's programs at once | Rejected |
| [dictionary-of-pieces.md](dictionary-of-pieces.md) | Finding all known pieces of a text, under churn | Stands |
| [self-feeding-overload.md](self-feeding-overload.md) | An overload that feeds itself | Stands |
| [back-pressure.md](back-pressure.md) | Slowing the heaviest publishers while most edges are behind | Stands |
| [onset-of-an-overload.md](onset-of-an-overload.md) | The start of an overload, and silences within one | Stands |
| [mass-return.md](mass-return.md) | Thousands of clients that connect at once | Stands |
| [one-backlog.md](one-backlog.md) | Where events wait when an edge cannot keep up | Stands |
| [summary-precision.md](summary-precision.md) | How precise a summary should be | Partly replaced |
| [relays-follow-the-load.md](relays-follow-the-load.md) | Spreading and packing relays | Replaced |
| [lanes-and-blocks.md](lanes-and-blocks.md) | Dividing a site's relays by streams and by edges | Stands |
| [summaries-that-wait.md](summaries-that-wait.md) | Why relays stopped one another while many filters were loaded | Stands |
| [relay-jobs.md](relay-jobs.md) | What a relay leaves to the workers | Stands |
| [remainders-in-summaries.md](remainders-in-summaries.md) | Summaries that have all of a filter's tests, and a relay's defence against dear ones | Off by default |
| [what-covering-saves.md](what-covering-saves.md) | Covering against flooding, between sites and in updates | Stands |
| [flooding-by-grant.md](flooding-by-grant.md) | Who may ask for every event, and why a failure makes nobody do so | Partly replaced |
| [a-lost-site.md](a-lost-site.md) | Why edges that take over a whole site do not ask for every event | Stands |
| [a-frozen-site.md](a-frozen-site.md) | Why a client does not wait for the neighbours of a silent broker | Stands |
| [a-late-relay.md](a-late-relay.md) | Moving the lanes of a relay that is short of processors | Not in the product |
| [pauses-and-the-bypass.md](pauses-and-the-bypass.md) | Telling dear entries from a paused machine, and bounding a replay's matching | Stands |
| [policies-under-overload.md](policies-under-overload.md) | Policies that must hold still in an overload | Stands |
| [even-lanes.md](even-lanes.md) | Lanes of equal weight, and why 80 brokers collapsed | Stands |
| [routing-table.md](routing-table.md) | Routing on every shape | Stands |

## Speed

| Entry | Subject | Status |
|---|---|---|
| [beats.md](beats.md) | Batching between brokers | Partly replaced |
| [last-hop.md](last-hop.md) | Batching writes to clients | Stands |
| [pace-of-writes.md](pace-of-writes.md) | Fewer writes to clients whose packets queue | Stands |
| [bursts.md](bursts.md) | What a broker does in a burst | Partly replaced |
| [hops.md](hops.md) | Where an event waits | Stands |
| [changes.md](changes.md) | The cost of a filter change | Stands |
| [memory.md](memory.md) | The heap | Stands |
| [heartbeats.md](heartbeats.md) | The cost of an idle broker | Stands |
| [load-generator.md](load-generator.md) | The load generator | Stands |
| [rounds.md](rounds.md) | Delivering in rounds, on a pool of workers | Partly replaced |
| [rounds-to-completion.md](rounds-to-completion.md) | A round runs to its end on the edge's thread | Stands |
| [round-costs.md](round-costs.md) | What a round costs | Partly replaced |
| [cost-of-a-delivery.md](cost-of-a-delivery.md) | The cost of a delivery | Partly replaced |
| [matching-early.md](matching-early.md) | Matching while a round lingers | Replaced |
| [write-budget.md](write-budget.md) | A budget for writes to clients | Stands |
| [io-threads.md](io-threads.md) | Sockets and TLS on other threads | Partly replaced |
| [sockets-on-workers.md](sockets-on-workers.md) | Sockets as jobs in the workers' pool | Replaced |
| [transit-and-shard.md](transit-and-shard.md) | Two threads that own their sockets, a mailbox and one lock | Stands |
| [tls-records.md](tls-records.md) | TLS records without OpenSSL's connection object | Not adopted |
| [one-tick.md](one-tick.md) | One table of waits, and frames that share packets | Stands |
| [linger.md](linger.md) | One rule for batching | Replaced |
| [changes-on-workers.md](changes-on-workers.md) | Changes of filter on workers | Replaced |
| [cost-of-a-change.md](cost-of-a-change.md) | The cost of a change, on all threads | Stands |
| [pace-of-changes.md](pace-of-changes.md) | The pace of changes | Stands |
| [upkeep-out-of-bursts.md](upkeep-out-of-bursts.md) | Keeping upkeep out of bursts | Replaced |
| [events-first.md](events-first.md) | Events go first in a burst | Replaced |
| [changes-in-spare-time.md](changes-in-spare-time.md) | Changes take the time that events leave | Stands |
| [upkeep-in-spare-time.md](upkeep-in-spare-time.md) | Session tables, warm backups and routine progress, in batches | Partly replaced |
| [failover-step-by-step.md](failover-step-by-step.md) | What a crash's delay is made of, and changes after a takeover | Stands |
| [changes-in-spare-time.md](changes-in-spare-time.md) | Changes take the time that events leave | Partly replaced |
| [length-of-a-turn.md](length-of-a-turn.md) | What the worst second is made of, and how long changes may hold a round up | Stands |
| [changes-beside-rounds.md](changes-beside-rounds.md) | Workers that index and compile changes, and several shards | Not in the product |
| [upkeep-in-spare-time.md](upkeep-in-spare-time.md) | Session tables, warm backups and routine progress, in batches | Stands |
| [where-the-time-goes.md](where-the-time-goes.md) | Timing each hop | Partly replaced |
| [bytes-in-transit.md](bytes-in-transit.md) | The bytes from a publisher to an edge | Stands |
| [cheap-clients.md](cheap-clients.md) | Cheaper clients and a cheaper load generator | Partly replaced |
| [a-thousand-brokers.md](a-thousand-brokers.md) | Starting 1,000 brokers | Stands |
| [a-thousand-brokers-at-work.md](a-thousand-brokers-at-work.md) | What 1,000 brokers do besides their load | Stands |

## Security and operation

| Entry | Subject | Status |
|---|---|---|
| [fresh-proof.md](fresh-proof.md) | Quotas, revocations and tenants when what a broker knows may be old | Stands |
| [counts-that-name-their-logs.md](counts-that-name-their-logs.md) | Quotas stay exact while a log is away, and just after room is freed | Stands |
| [sequence-epochs.md](sequence-epochs.md) | Numbers that begin again each day, and keys that expire | Stands |
| [deleting-publishers.md](deleting-publishers.md) | What is left of a deleted publisher's name, and how generated names are freed | Stands |
| [clients-outside.md](clients-outside.md) | Clients that come through a NAT or a balancer, and a public authority for them | Stands |
| [credential-terms.md](credential-terms.md) | A credential's expiry and scope, and a filter on publishing | Stands |
| [arrays.md](arrays.md) | How events hold arrays, and how filters test them | Stands |
| [security.md](security.md) | TLS, credentials, entitlements and quotas | Partly replaced |
| [tenants.md](tenants.md) | Isolating tenants from each other | Partly replaced |
| [filter-costs.md](filter-costs.md) | Limiting what a tenant's filters cost | Partly replaced |
| [costly-tenants.md](costly-tenants.md) | Letting a costly tenant fall behind alone | Partly replaced |
| [one-account-of-time.md](one-account-of-time.md) | One account of time for each tenant, and an index for a costly one | Stands |
| [fatal-sessions.md](fatal-sessions.md) | Sessions that crash a broker | Stands |
| [floods.md](floods.md) | Floods of unauthenticated connections | Stands |
| [monitoring.md](monitoring.md) | Metrics, explanations and the console | Stands |
| [status.md](status.md) | What `weir status` proves | Stands |
| [settings.md](settings.md) | The ranges of settings | Stands |
| [names.md](names.md) | Plain names, with the old and new words | Stands |
| [edge-parts.md](edge-parts.md) | The parts of the edge, and who owns which state | Stands |
| [dispatcher-parts.md](dispatcher-parts.md) | The parts of the Dispatcher | Stands |
| [formats.md](formats.md) | Messages and stored records that can gain fields | Stands |
| [bounded-compatibility.md](bounded-compatibility.md) | Which earlier programs a release works with | Stands |
| [administration.md](administration.md) | Administering many tenants | Stands |
| [hosts-as-they-are.md](hosts-as-they-are.md) | Names, certificates and limits on real hosts | Stands |
| [declaring-settings.md](declaring-settings.md) | Declaring settings and counters | Stands |
| [log-parts.md](log-parts.md) | The parts of a replica and of a local log | Stands |
| [build-and-ci.md](build-and-ci.md) | A faster build, and CI | Stands, but for its schedule |
| [ci-in-one-queue.md](ci-in-one-queue.md) | CI in one queue, what a run costs, and checks that could hardly fail | Partly replaced |
| [ci-on-eight-cores.md](ci-on-eight-cores.md) | Which stages need a larger machine, and what made two jobs fail | Stands |
| [manual.md](manual.md) | The shape of the manual | Stands |

## Measurements

| Entry | Subject | Status |
|---|---|---|
| [baseline.md](baseline.md) | The first version that worked | Record |
| [cpu.md](cpu.md) | Where processor time went | Record |
| [measurements-on-one-machine.md](measurements-on-one-machine.md) | Every target, on one machine | Record |
| [measurements-on-80-machines.md](measurements-on-80-machines.md) | Every target, on 80 machines | Record |
| [real-machines.md](real-machines.md) | What broke on many machines | Record |
| [capacity.md](capacity.md) | What limits a cluster's capacity | Record |
| [transit-has-no-hot-spot.md](transit-has-no-hot-spot.md) | Where transit's cores go, fewer streams, and the idle cluster | Record |
| [rows-is-short-of-bandwidth.md](rows-is-short-of-bandwidth.md) | Why one heavy publisher waits seconds | Record |
| [half-failures-cost.md](half-failures-cost.md) | What the later defences cost | Record |
| [rivals.md](rivals.md) | A comparison with ActiveMQ and NATS | Record |
| [measurements-with-threads.md](measurements-with-threads.md) | The redesign, step by step, on a quiet machine | Record |
| [threads-on-27-machines.md](threads-on-27-machines.md) | The redesign on 27 machines | Record |
| [four-redesigns-measured.md](four-redesigns-measured.md) | The redesigns of overload, filters, threads and relays, against the build before them | Record |
| [relays-on-80-machines.md](relays-on-80-machines.md) | The redesigned brokers on 80 machines, and where their time goes | Record |
| [loads-of-industries.md](loads-of-industries.md) | Loads that nobody tuned for, and why they miss the target | Record |
| [final-figures.md](final-figures.md) | Every run behind the figures of 0.4.0, and the comparisons with 0.3.0 and the baseline | Record |

## Finding bugs

| Entry | Subject | Status |
|---|---|---|
| [check-of-two-threads-and-the-bit-table.md](check-of-two-threads-and-the-bit-table.md) | A promise check after the redesign of threads, relays and the index | A record |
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
| [checking-the-restore-rules.md](checking-the-restore-rules.md) | An independent check of seals, timelines, drills and accepted gaps | Record |
| [checking-clients-and-tenants.md](checking-clients-and-tenants.md) | An independent check of held deliveries, throttling, quotas and input | Record |
| [checking-slow-brokers-and-backlogs.md](checking-slow-brokers-and-backlogs.md) | An independent check of slow brokers and of backlogs | Record |
| [checking-relays-and-write-pace.md](checking-relays-and-write-pace.md) | An independent check of the relays' bypass and the pace of writes | Record |
| [checking-expiry-arrays-and-quotas.md](checking-expiry-arrays-and-quotas.md) | An independent check of expiry, arrays and quotas | Record |
| [unsteady-tests.md](unsteady-tests.md) | Tests that failed now and then, and how they were made to | Record |
| [unsteady-tests-and-the-product.md](unsteady-tests-and-the-product.md) | Four faults of the product behind unsteady tests, and more races in tests | Record |
| [checking-strain-and-expiry.md](checking-strain-and-expiry.md) | The promise check learns arrays, epochs, expiry, starved brokers and overload | Record |
| [checking-the-release.md](checking-the-release.md) | The promise check of 0.4.0, and where its documents promise less | Record |
| [closing-check.md](closing-check.md) | An independent check of the unreleased speed work | Record |
| [an-hour-with-faults.md](an-hour-with-faults.md) | Long runs with faults, and the upgrade of a loaded cluster of 0.3.0 | Record |
| [closing-check.md](closing-check.md) | An independent check of the unreleased speed work, and the reproductions, attacks and fresh seeds on 0.4.0 | Record |
| [fresh-clone.md](fresh-clone.md) | A newcomer's first hour | Record |

## The fixes of 0.3.0

| Entry | Subject | Status |
|---|---|---|
| [changing-entitlements.md](changing-entitlements.md) | Changing an entitlement without losing data by surprise | Stands |
| [cost-of-the-fixes.md](cost-of-the-fixes.md) | What the fixes of 0.3.0 cost | Record |
| [last-checks-of-the-fixes.md](last-checks-of-the-fixes.md) | The last checks of those fixes, with every failure | Record |
| [exact-positions.md](exact-positions.md) | Exact positions, and confirming in one place | Stands |
| [histories.md](histories.md) | A position belongs to one history | Stands |
| [key-equality.md](key-equality.md) | When two keys are the same | Partly replaced |
| [refusing-what-looks-wrong.md](refusing-what-looks-wrong.md) | Keys that look alike, and heartbeats that hide a frame | Stands |
| [seals.md](seals.md) | A copy knows that it is one | Stands |
| [histories.md](histories.md) | A position belongs to one history | Partly replaced |
| [timelines.md](timelines.md) | A proved break begins a timeline | Stands |
| [drill-has-its-own-key.md](drill-has-its-own-key.md) | A drill has its own key | Stands |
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
| [cost-of-closing-the-losses.md](cost-of-closing-the-losses.md) | Tidewater before and after the rules for losses, and the first mends of overload | A record |
| [time-on-80-machines.md](time-on-80-machines.md) | Where the time goes on 80 machines, and which are last | A record |
| [threads-on-80-machines.md](threads-on-80-machines.md) | The redesign on 80 machines | Not in the product |
| [waits-in-a-large-site.md](waits-in-a-large-site.md) | Packets and waits in a large site | Not in the product |
| [waits-in-series.md](waits-in-series.md) | What each wait buys | Not in the product |
