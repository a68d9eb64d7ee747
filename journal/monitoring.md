# Monitoring

**Status: stands.** Each broker reports only latencies that it can time on its own clock, `weir explain` reads summaries in
slices, and the console is an ordinary client.

## Latency without comparing clocks

The figure that matters is from publisher to subscriber, and no broker can measure it: clocks differ by more than it.
Stamping events would cost bytes on every one and still need offsets. Probe events would be delivered to any subscriber with
a broad filter. Neither was built. Instead each broker times four things that start and end on its own clock
(docs/monitoring.md). The fence turned out to be a free probe: it already goes from every edge to every stream and back
behind the events. Times are the turn's, so no clock is read; the cost is one histogram update for each log entry, change,
fence and flush, and nothing for each event or delivery. That cost has not been measured by itself.

## Explaining without tracing

A parent's index keeps no terms, only rows tagged with a child's slot, and keeping them for explanations would add to a
relay's memory. So the verdict comes from the parent's index and the words from the child's summary.

The first version read the summary in one turn, on the guess that this took a millisecond or two. With edges as full as at
Tidewater load it took about 15 ms over two summaries of 20,000 entries each, during which events waited: far too much
beside a budget of 25 ms. Now the asker gets 1,024 ids for each question and keeps the nearest entry itself, so the broker
holds no state between questions. By the same figures a slice is about 0.4 ms. The whole explanation is slower, 80 ms
against 32, which nobody typing it will mind. (`bench/monitoring`, `bench/results/monitoring.txt`; the machine was busy. To get the
first version back, raise `kEntriesReadAtOnce`.)

## The console is a client

The page could have asked every broker itself, and subscribed over STOMP. But a browser would then need to reach and trust
every broker's ports, cross-origin requests would have to be allowed, and a broad filter would drown it in events. So the
broker that serves the page asks the others through the client library, on a thread of its own, with the visitor's
credential. That leaves one place where rights are checked, and lets `weir top` share all of the arithmetic (`admin/status/pulse.h`).
The price is that the page depends on one broker: when that dies it says so, and links to others.

Latency plots began with linear axes. In the first screenshot one stall of 600 ms had flattened them, so they are
logarithmic. Dozens of brokers report one failure, so items of one kind and moment share a line.

## The rules as built

These are the exact rules and thresholds at version 0.1.0.

"Saved by summaries" is the share of events that were not sent down a link because no summary wanted them. "Churn" compares the
changes that subscribers make with the changes to summary entries that edges must send upstream for them.

**Try a filter** opens a real session, `~console-...`, with the visitor's own credential and entitlement. Enter modifies its
subscription in place, and the list shows the exact point at which that took effect. The page shows only a sample, but the session
receives every match, so a broad filter costs what it would cost any subscriber. The session is deleted when the page is closed,
or after 15 s without a request from the page. If its broker crashes, it is deleted once that broker has started again, or after `temporary_session_limit`.

The console's source is in `console/`. It is plain JavaScript modules with no build step, which are compiled into the binary.

For `weir explain`:

- The path depends on the stream. `--publisher NAME` picks that publisher's stream. The default is the first stream on which such
  an event could be published.
- If no publisher has advertised such an event yet, it says what would happen once one has.
- An entry may be wider than the filters that it covers, so an event can pass a relay and still be stopped at the edge.
- In an entry, a string of over seven bytes shows as its hash, such as `'#1f0c...'`.
- For a session that is away or behind, an event that its filters accept is *kept*, whatever the summaries say.
- In a secure cluster a session is `TENANT/NAME`, and a publisher goes by the name in its events' IDs.
- *Pass* and *STOP* come from the parent's index. The entry's text comes from the child's summary, which is read a slice at a time
  so that events never wait long. If the two disagree, because the summary was changing, it says so.

| Notice | What it means |
|---|---|
| `peer_down`, `peer_up` | This broker has lost or regained its link to another |
| `took_over`, `backup_replaced` | This broker has become the primary of a log, or has given a log a new backup |
| `etcd_unreachable` | etcd does not answer. Events and changes go on, but failover and new names wait |
| `etcd_rebuilding`, `etcd_rebuilt` | etcd had lost writes, or an operator asked, and the brokers [rebuild it](../docs/runbooks.md#etcd-has-lost-its-data) |
| `name_bound_again` | A rebuild of etcd had missed this name, whose log has now come back |
| `name_given_up` | The same, but the name has been made again in another log meanwhile, and perhaps deleted there. A process that uses the older record ends with `data_lost` |
| `witnesses_replaced` | Other brokers are now the [witnesses](../docs/runbooks.md#too-few-witnesses-answer), usually because one went down or came back |
| `broker_restarting` | This broker held values from an etcd that had lost writes, or was left out of a rebuild, or has heard of another process with its name and address. It starts again within the same process |
| `broker_replaced` | Another process has [taken this broker's name](../docs/operations.md). This one exits |
| `credentials_unchecked` | This broker started during a rebuild of etcd, and [cannot admit the operator](../docs/security.md#tenants) until the running brokers that it names have done their part. Let them reach etcd, or stop them. Or it was about to found a cluster, and met a broker with the data of an earlier one. Let that one reach etcd, or stop it and restart this one |
| `name_withheld` | This broker has an empty folder at an address from which it was [replaced](../docs/operations.md), and waits for the present holder to answer or be retired |
| `foreign_peer` | A broker of [another cluster](../docs/runbooks.md#etcd-has-lost-its-data) called or answered, and was refused. This is logged once a minute at most, and status warns of it for an hour |
| `peer_incompatible` | A broker has no [protocol version](../docs/internals/wire.md#versions) in common with this one, and was refused. Upgrade the older of the two. Logged once a minute for each peer |
| `etcd_value_unreadable` | This build [cannot read](../src/protocol/schema/README.md#what-a-reader-does-with-what-it-does-not-know) the value of that key, and leaves it as it is. A newer broker probably wrote it |
| `foreign_membership` | etcd holds another cluster than the one that this broker started in. Stop this broker, or give it an etcd of its own |
| `malformed_batch` | A broker sent events that could not be read. The link was closed and they were fetched again. Suspect that broker, or the network if there is no TLS |
| `disk_full` | Nothing is lost, but this broker saves nothing until there is room |
| `journal_damaged` | A file of its journal is [damaged or gone](disk.md#damage-and-read-errors), and it is repairing that. If this recurs, replace the disk |
| `unfinished_entry_dropped` | Both holders of a log restarted, and it went on without a last entry that neither has intact. After a power cut that is normal, and the entry was never acknowledged. Otherwise [suspect the disks](disk.md#damage-and-read-errors) |
| `disk_became_slow` | Its disk [hangs or is very slow](../docs/runbooks.md#a-disk-is-slow-or-damaged), and its logs are moving away |
| `disk_became_healthy` | Its disk has been healthy for long enough to take logs again |
| `log_lines_dropped` | Whatever reads stderr did not keep up. The line says how many lines were dropped |
| `disk_failed` | A write failed and the broker exited. Mend or empty the disk, and start it again |
| `publisher_awaits_room` | A publisher has resent events to a stream whose disk is full. They can be neither refused nor stored, so they wait for room |
| `link_proxied` | A [link is broken](../docs/deploying.md#broken-links-and-long-paths), and a third broker is proxying its traffic |
| `peer_redialled` | A peer closed its connection while this broker was stalled. The broker reconnects before it concludes that the peer is dead |
| `session_fell_behind`, `hold_overflowed` | A client reads, or confirms, too slowly. It misses nothing, and [catches up](../docs/architecture.md#catching-up) |
| `output_overflowed`, `matching_budget_exceeded` | Events matched more than [one turn may deliver](../docs/limits.md#limits-at-each-broker). Sessions miss nothing, and catch up |
| `tenant_refused`, `tenant_unloaded` | The tenant took too much of this broker's memory or time, and is being [shed](../docs/security.md#when-a-broker-is-overloaded) |
| `session_quarantined` | The session brought a broker down, so it is [kept out](../docs/security.md#when-a-broker-is-overloaded) |
| `crashed_in_session`, `hung_in_session` | This broker failed in one of that session's filters. It is a bug in Weir |
| `crash_reported`, `crash_report_withdrawn` | Another broker has blamed a crash or a hang on one of the session's filters, or has since found that the filter was only slow |
| `hangs_unwatched` | The kernel refused a timer, so this broker cannot report a hang in a filter. It still reports crashes |
| `memory_limit_lowered` | The setting is more than the process [may really have](../docs/security.md#when-a-broker-is-overloaded) |
| `child_skipped`, `lane_paused` | One of the brokers that this one sends events to, or most of them, cannot take events as fast as they come. Nothing is lost, but they are late |
| `relay_passed_over` | That relay was linked but passed on nothing of a stream that works, so this broker took another. Look at the relay's network (its MTU) and load. It is tried again after 30 s, and then ever more rarely, up to 16 minutes |
| `reopening_throttled` | That tenant opens its sessions or publishers [over and over](../docs/limits.md#limits-at-each-broker). Two processes may be using one name. Or its advertisements have taken [its share of time](../docs/limits.md#limits-at-each-broker) |
| `long_turn` | One turn of the event loop took so long that peers may take this broker for dead |
