# Keeping firms apart

**Status: stands.** What a tenant receives does not depend on other tenants' filters, its use of etcd is limited, and a
slowed publisher does not block the rest of its connection.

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
