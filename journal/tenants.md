# Keeping firms apart

**Status: partly replaced.** What a tenant receives does not depend on other tenants' filters, its use of etcd is limited, and a
slowed publisher does not block the rest of its connection. [A later design](publishers-never-stop-a-connection.md) replaced the pausing of
connections that have too much waiting.

Three problems from an independent check: a firm could read a rival's filter, a firm could block failover through etcd, and a
slowed publisher stopped everything else on its connection. All figures are from one 32-core machine that was busy with other
builds and tests, at load averages of 10 to 200, so only large differences mean anything.

## What crosses between firms

**Problem.** The attack `checkpoint-oracle` told, for 40 of 40 prices, whether a rival's filter took them. An edge numbered all
connections' checkpoints with one counter.

**Method.** Mending that counter would have passed the attack. To find the rest of the class we went through every field of every
frame that a client can get, and then wrote a test that does not depend on our having understood them: the simulator plays one script
twice, with an idle rival and a busy one, and the spy must get the same bytes (`tests/sim/stories/non_interference_test.cpp`). All six
cases failed on the old code, for four different reasons:

| Leak | What it told | Now |
|---|---|---|
| Checkpoint numbers | Whether anybody else was sent the event that the spy had just seen | Counted for each connection |
| A shape or a publisher's name sent again within a frame | That the edge had fetched an event between two of the spy's, so that some filter there covered it. The attack would work as well with this | Equal names and shapes get equal numbers (`Kinship`), so a repeat depends only on the client's own events. Comparing the bytes at each delivery did the same, and [was thought to cost more](half-failures-cost.md) |
| The order of the spy's own sessions within one delivery | The order in which the index found them, which changed when a rival added filters | Sorted by channel, in a secure cluster |
| The log in Opened and Redirect | How many publishers or connections others had opened, modulo the number of logs | Each firm has its own rotation |

The STOMP gateway, error messages and the HTTP port had nothing shared. What remains is listed in
[security.md](../docs/security.md#what-a-tenant-can-learn-of-the-others). We did not try to exploit the timing.

**Cost**, in a microbenchmark of processor time. Writing an event to a connection went from 3.4 to 3.8 ns with one publisher, and from
5.8 to 8.4 ns with 50 mixed at random. Sorting costs nothing for an event that one session at the edge wants, and for each delivery 4 ns
at 2 sessions, 18 ns at 30 and 32 ns at 375. It is skipped without security, where there are no firms, and for sessions that have a connection to themselves. A secure cluster of 9 brokers
making 1.3 million deliveries a second used 1.37 to 1.39 cores before and 1.15 to 1.52 after (four runs each, alternating).

Giving equal bytes equal numbers in `Kinship`, by a table of all names and shapes, would have saved the comparison. But the table
needs a bound, and whoever can fill it can see when it is emptied.

## etcd

**Problem.** Under `etcd-flood` a crash held every site for all 15 s that we watched, and etcd's database reached 144 MiB in 23 s.
Deleting a session that did not exist wrote a key and removed it, and waited in the same queue as a takeover.

| Option | Why or why not |
|---|---|
| Only make such a deletion a read | Done, but creating and deleting real sessions is as good a flood |
| Refuse beyond a rate | `Ended` is final, so an honest firm that starts 1,000 processes together would lose some. It is slowed instead, and refused only with a minute's worth waiting |
| A rate at each broker | A firm would have it 80 times over. Spending now goes round the cluster with the other rates |
| Bound what clients have in flight, in the one queue | Clients could still hold both of a broker's transactions, so a takeover would wait for one. Names now have a queue and transactions of their own, chosen by the key's prefix. The bound is kept, for fairness between firms and for the queue inside etcd |

Afterwards the same crash held clients for 0.08 s, and the database stayed under 1 MiB. Loading 30,000 new sessions on 9 brokers
without security took 1.99 to 2.12 s before and 1.56 to 2.33 s after (four runs each, alternating).

Three less obvious ways to etcd were closed too:

- An Open may name any log, and the Redirect reads that log's placement. The reads were spaced for each log, but there are
  thousands of logs. They have an allowance of their own, so that a firm's backlog of names cannot slow its own failover.
- Unknown credentials were bounded in number but not in rate.
- Opening a name just as it is deleted rewrites its key, to make the deletion miss. If the client then left, the key stayed
  for ever. The broker now deletes it, once its log has shown that it still leads. For the same reason deletions never expire in the
  limiter's queue: a firm that kept that queue long would have leaked a key with each.

etcd kept ten minutes of history, which nothing reads. It now keeps one.

## Slowing one publisher

**Problem.** A broker slowed a publisher by not reading its connection. Confirmations and changes on that connection stopped too.

| Option | Why or why not |
|---|---|
| Drop the frames, and tell the client when to send again | No memory at the broker, but each resumption would send up to 32 MiB to have 64 KiB taken |
| Credits from the broker | Two new frames, a way to know which clients understand them, and traffic at full load. The broker must still keep all that it has granted |
| A fixed window in the client, and a queue at the broker | Chosen. An answer is the credit, so there is no new frame, and nothing is queued while the stream keeps up |

None of the others was built. A client that ignores the window is treated as all were before. The window of 4 MiB caps one publisher
at 4 MiB for each round trip, which is about what TCP's default send buffer allows anyway. At 500,000 events a second on 9 brokers they
used 1.33 to 1.47 cores before and 1.13 to 1.51 after. The p99 of acknowledgements was 35 to 94 ms before and 24 to 176 ms after, which
on that machine was noise.

A first sketch let a stream take a frame whenever the firm was within its rate. The stream that a broker serves first would then have
spent all of it, so each stream now reserves its next turn.

## Many at once

`bench/mass_connect`, on 3 brokers, in seconds of the brokers' processor time (single runs):

| | Before | After |
|---|---|---|
| 30,000 new publishers on 400 connections | 3.33 | 0.50 |
| The same again, as after a failover | 3.56 | 0.09 |
| 12,000 known publishers, a connection each | 0.93 | 0.29 |
| 30,000 new sessions on 400 connections | 0.52 | 0.59 |
| 12,000 new sessions, a connection each | 0.70 | 0.98 |
| Closing 30,000 sessions on 400 connections | 0.02 | 0.03 |
| Closing 30,000 sessions on one connection | 0.28 | 0.23 |

Opening a publisher searched all open ones for its name, and now uses a map. The last line shows the only other quadratic path that
we found: a connection's sessions are a sorted array. It was left, since routine checkpoints walk that array all the time, and at a
firm's 1,000 sessions it costs nothing.

## Attacks by a publisher

Each ran once, for 12 s, against 6 brokers, as a firm with default quotas, beside honest clients. Idle brokers take 51 MiB. "Before" already
had the changes above.

| Attack | Before | After |
|---|---|---|
| Refusals with long messages, never collected | 576 MiB at the primary and 548 at the backup; others waited 0.5 s | 218 and 134 MiB; 0.1 s. Refusals count for their real size, against an eighth of the old limit |
| Many open advertisements of 9 KB that compile to 500 KB | 474 MiB, and growing | Refused at 324 MiB. They count as compiled |
| Opening one name over and over | 29 MiB of log lines; others waited 0.7 s | Under 1 MiB; 0.3 s. Each kind of notice has a rate in the log |
| Ever new advertisements of 460 KB | Not run | 64 MiB; 0.2 s. One that would take the stream's advertisement past its bound now counts as "anything". The bound used to be checked only before adding |
| Attribute names without end | Not run | 100 MiB; 0.07 s |
| Events of 1 MiB, as fast as they go | Not run | 124 MiB; 0.15 s |
| An advertisement of 4,000 comparisons, and 60,000 tiny events in a frame | The primary stalled until its backup took over, and others waited 0.85 s | Refused as it opens, by [the cost model](filter-costs.md) |

Two more ways to add entries to a log at will were closed afterwards. Opening a known name now has a rate at each broker, which
follows from the firm's quota of names, so that it needs no setting and a failover cannot reach it. It does not count what a session
costs to install, which grows with its filters. And a publisher's second graceful Close no longer adds an entry.

The lower limit on refusals would have caught honest firms. A publisher that closed after a refusal never said that it had heard it, so
each run of `weir pub` without a name left its last refusals in the stream for ever. The client now says so as it closes.

## The rules as built

These are the exact rules and thresholds at version 0.1.0.

### Quotas

| Option | Default for a new tenant | What happens beyond it |
|---|---|---|
| `--max-connections` | 1,000 | The new connection is ended with `quota_exceeded`, or made to wait if some of the others are at other brokers. A publisher or session that has been open keeps trying. Leave room: a client that is looking for its broker briefly has several, a STOMP client has two or more, and a dead machine's connections count until TCP gives up on them. The tenant `operator` cannot be given this limit |
| `--max-sessions` | 1,000 | A new session is ended with `quota_exceeded`. A session counts until it is deleted, even after it has expired, unless it was opened without a name |
| `--max-subscriptions` | | The subscribe is refused with `quota_exceeded`. Those of absent and closing sessions count. One that is being removed counts until that is answered, though its own session may replace it at once |
| `--max-filter-bytes` | 1 GB | A subscribe, or a modify to a larger filter, is refused in the same way. Each subscription counts as [what it takes once compiled and stored](../docs/selectors.md#what-a-filter-costs), which is about 1 KiB for an ordinary one, and more if it names values that few of the tenant's others do. While it is being modified both versions count |
| `--max-filter-work` | 2,000,000 | A subscribe, or a modify to a more costly filter, is refused in the same way. It counts [the estimated nanoseconds that its filters take for one event](../docs/selectors.md#what-a-filter-costs), which is 1 to 5 for an ordinary selective one. Setting it to 0 also lifts the tenant's [share of each broker's time](../docs/limits.md#limits-at-each-broker) |
| `--max-publishers` | 10,000 | A new name is ended with `quota_exceeded`. Names are kept for ever, and a publisher that is given none makes one up, so name them |
| `--max-changes` a second | | The subscribe or modify is refused with `quota_exceeded`. A second's worth may come at once, and unsubscribing is free |
| `--max-events` and `--max-event-bytes` a second | | The publisher gets back-pressure, and nothing is refused. Its events wait, unanswered, until the tenant is within its rate again. A second's worth may come at once, and one more frame on each stream (64 KiB or one event from Weir's clients, and never over 4 MiB). Events that are refused or sent again count too. Other publishers and sessions on its connection [carry on](../src/protocol/client/README.md#flow-control) |
| `--max-lookups` a second | 200 | Opening or deleting a name is [delayed, and in the end refused](../docs/security.md#quotas) with `quota_exceeded` |
| `--max-lag` in seconds | | A session that far behind, or away that long, [by its own fault](../docs/promises.md), ends with `session_expired`. If `session_limit` is shorter, that applies |

A refused change leaves the subscription as it was, and is remembered through failover like any other answer. Quotas apply only to
changes: a filter that has been acknowledged is never dropped, even if a quota is lowered. Each session's total is kept in its
log, so usage is right after a failover or a restart, whether or not the session has come back.

The defaults admit about 490,000 filters of the benchmark's default load, and from 190,000 to 810,000 of its
[other loads](../docs/benchmarking.md#loads).

### How far a tenant can exceed a quota

No request waits for other brokers. Each broker decides from its own exact count and from the last counts that it heard from the
others. Those are at most a `heartbeat` and 150 ms old (250 ms with two tiers of relays), besides the time on the network.

- **At one broker a tenant never exceeds a quota.** Within that delay it can take whatever room it had left once at each broker,
  and nothing is taken away afterwards. Other brokers learn of room that it frees with the same delay.
- If a tenant exceeds its rate of changes in that way, every broker refuses its changes until it has made up the excess. So in *t*
  seconds at *n* brokers it makes at most *t* + *n* seconds' worth. An excess of publishing or lookups must be made up in the same
  way, unless that quota is changed.
- Other brokers hear of bytes of filters in whole 4 KiB for each broker, and of their work in whole 64 ns.
- When a log moves, its new broker goes by its own count alone for twice `heartbeat_timeout`, and the others leave that log out
  for as long, so that nothing is counted twice. Sites that cannot reach the first stream's primary keep separate counts.

#### etcd

etcd records which log holds each name, and failover needs it too. So whatever a client can make a broker ask of etcd is limited:

| A client | Makes the broker | Limit |
|---|---|---|
| Opens a name that the broker does not hold | Read the name's key, and write it if it is new | One lookup |
| Deletes a session that the broker does not hold | Read the key. If there is none, nothing is written | One lookup |
| Deletes a session, or lets a temporary one expire | Delete the key | It is not counted, and goes ahead of the tenant's other lookups. Each key was counted when it was made |
| Connects over STOMP with a `client-id` | Write the broker's one key for [ranks](../src/protocol/client/README.md#ranks) | One write at a time and 50 a second at each broker, shared by all the connections that are waiting |
| Is redirected | Read again who holds that log | A second allowance as large as `--max-lookups`. Beyond it the broker answers from what it knows |
| Offers a credential that the broker does not know | Read that tenant's record | 200 at once and then 10 a second at each broker, for all callers together. Beyond it the client is told to try again. Known credentials are not affected |

A tenant may use 20 seconds' worth of lookups at once, which is 4,000 by default. Further ones wait their turn. Once a minute's
worth is waiting at one broker, more are refused. Coming back after a failover takes no lookups.

A broker serves tenants in rotation, and has at most 32 of one tenant's lookups in flight, or 480 in all. It sends its own
operations, such as a takeover, in separate transactions that do not wait for any of them. Without security there is no quota, and
the rest still holds. `weir plan` and `weir up` start etcd with a minute of history and a limit of 4 GiB. If you run your own
etcd, turn on auto-compaction.

### Limits at each broker

These [settings](../docs/settings.md) hold with or without security. Without it, all clients count as one tenant, which has
eight times `pending_bytes`.

| Setting | Default | Beyond it, with `quota_exceeded` |
|---|---|---|
| `pending_bytes` | 256MiB | It limits one tenant's unanswered changes and its compiled advertisements. Further ones are refused, though a session may always unsubscribe, or have one change of 4 KiB unanswered. At twice as much, a session that goes on asking is ended, and can be resumed. A publisher is ended at its next refusal if its tenant has left an eighth as many bytes of refusals uncollected on that stream |
| `max_sessions` | 200,000 | The broker takes no new session |
| `max_publishers` | 1,000,000 | The stream takes no new name |

If what one tenant's connections have left unread, or have half sent, comes to twice `edge_backlog_bytes`, the largest of those
connections are closed. A tenant may also have half of `pending_bytes` in [events that wait](../src/protocol/client/README.md#flow-control) for a stream to
take them. A tenant may open names that a broker already holds as many times a second as its `--max-sessions` or
`--max-publishers`, and at least 1,000 times, with five seconds' worth at once. Each 256 bytes of an advertisement count as one
more. Beyond that it gets a Redirect, and tries again. A broker logs a burst of up to 10,000 notices of each kind, and then 10 a
second. Its counters count them all.

A session's record keeps the refusals of its changes until the client has heard them. After 16 KiB of those, its further changes
wait until the client has confirmed a checkpoint. If that takes 5 s although it has no events to confirm, the client is redirected
to the same broker, since opening the session again also says what it has heard.

`stomp_bytes` bounds the STOMP gateway, which [tenants share](../src/gateway/README.md#what-tenants-share).

However many subscriptions an event matches, the work in one turn of a broker is bounded. No session loses an event because of
these limits:

| Setting | Default | Beyond it |
|---|---|---|
| An eighth of `edge_backlog_bytes` | 64MiB | It limits the deliveries written in one turn. Sessions on the connections that were written the most fall behind, with the notice `output_overflowed`, and [catch up](../docs/architecture.md#catching-up) a slice at a time |
| `matching_per_turn` | 80ms | It limits the time spent matching in one turn: the estimate, or half of the measured processor time if that is more. All the broker's sessions catch up on the events that were left, with the notice `matching_budget_exceeded` |

### Proxied connections

A broker [proxies a client's connection](../docs/deploying.md#broken-links-and-long-paths) only once it has checked the credential, and
only to the client port of another broker in the membership. That broker checks the credential again, and applies the tenant's
rights and quotas as on any connection. Each of the two legs has its own TLS, so the broker in the middle sees the traffic, as any
broker may.

A broker proxies at most 4,096 connections. A tenant may have no more of them than its `--max-connections`, nor more than it
leaves free, and may open 200 a second. The broker stops reading one side while 256 KiB wait for the other. What it buffers counts
as the tenant's, both toward twice `edge_backlog_bytes` and when a tenant is [shed](../docs/security.md#when-a-broker-is-overloaded). Beyond these limits a
client tries another broker. Each proxied connection takes two of the middle broker's open files. Since any broker can proxy, a
firewall that keeps a tenant from some brokers' client ports does not keep it from those brokers.

A proxied connection counts once against `--max-connections`, at its far end. When a tenant uses more than half of that quota,
brokers close those of its connections that have acknowledged no packet for 4 s, so that they do not keep out their replacements.

### What a frame depends on

| Sent to a client | Depends only on |
|---|---|
| A checkpoint, and its number | What this connection has been sent. Each connection counts from 1 |
| The log in Opened and Redirect | The tenant's name, and how many names the tenant has made at that broker |
| Whether a delivery repeats the publisher's name or the event's shape | The previous event in that frame |
| The order of an event's sessions and subscriptions | Their channels and ids |
| Request numbers, and the `taken` and `id_base` of [Opened](../src/protocol/client/README.md#from-the-broker) | That publisher or session, and its log's failovers |
| Errors, and STOMP's headers and receipts | The tenant's own requests, rights, quotas and events. A wrong credential does not tell whether the tenant exists |
| Welcome, `/healthz` and `/readyz` | Which brokers there are, and whether this one is well. All else on the HTTP port takes the right to administer |

### Reserving quotas

A broker reserves room from the first stream's primary before it uses it, and asks for more than it needs, so few requests
wait for that round trip. Near a quota, a request may wait about a second for other brokers to give back what they have not used.
If they keep freeing and retaking that room, the wait has no bound, which is a [known issue](../docs/known-issues.md). Bytes and work are counted in steps of 4 KiB and 64 ns at each broker.

While that primary is out of reach, new sessions, new publishers' names and changes that need more room wait for it, unless the quota is 0.
For eight heartbeat timeouts after a broker fails or returns, or a log moves, the counts may miss a log or have it twice. A request that they leave in doubt waits, and is not refused. Further failures extend that to sixteen at most.

Connections and rates are not reserved. A broker goes by the others' counts, which are up to 400 ms old, and a tenant must make up for an excess of rate.
A new connection is closed with `unavailable` if the counts show an excess two to four heartbeat timeouts later.

A change that waits for a reservation counts toward `--max-changes` even if it is then refused. Twenty seconds' worth of `--max-lookups` may come at once. When half of `pending_bytes` is waiting, a publisher that has under a 1,024th of that waiting is still queued, until there is half as much again. The others send again what was not queued. Revoking a credential deletes the sessions of its plain STOMP subscriptions, which nobody can resume. The brokers note two quarantined sessions in their tenant's record as soon as they reach etcd, and the others return eight heartbeat timeouts after that ends.
