# Security

**Status: partly replaced.** Tenants authenticate with a credential over TLS, entitlements are joined to their filters, and
quotas are summed across the cluster. That stands, but [filter-costs.md](filter-costs.md) added a quota on matching, and
[tenants.md](tenants.md#slowing-one-publisher) changed how a publisher is slowed.

The firms compete, their filters are trade secrets, and the path without security had to stay as fast as it was.
[docs/security.md](../docs/security.md) says what was built. The options below were weighed by argument; only those
that were chosen were built, so there are no figures for the others.

## TLS turns bytes into bytes

OpenSSL can own a socket, but then a read may want a write, and it may sit on bytes that epoll will never announce. Both
event loops would have had to learn that. Instead it reads from a span and appends to a buffer, and everything read is
decrypted at once. The loops still make one read a turn, and without TLS they pay one test of a null pointer. A turn's
output is sealed together, so its many small frames share records. TLS 1.2 is allowed because etcd 3.4 has nothing newer.

## A credential, and not a client certificate

STOMP clients and browsers all have a password field, and revoking is a write to etcd where certificates would need lists.
The credential starts with the firm's name, so a broker that does not know it can ask etcd about that one firm. That matters
because `unauthenticated` ends a client for good, and so must never come from a stale view. Known credentials are accepted
from memory, so clients fail over while etcd is down; the price is that a broker cut off from etcd is late to hear of a
revocation. `weir firm revoke` therefore asks every broker to confirm, and fails if one cannot.

## Names

Sessions are kept as `FIRM/NAME`, with the prefix added at the door, so there is no check of ownership to forget. The same for
publishers would have put every firm's desk names in front of all subscribers, in event IDs. Dropping the firm from the ID
is worse: clients drop repeats by name and number, so a rival's `feed` with higher numbers would silently suppress yours.
Rewriting IDs for each receiver would cost the hot path. So the door swaps the name for a keyed hash of 96 bits, and nothing
behind it knows the difference. The house's own feeds want readable IDs, which is the `public-names` right.

## Entitlements

| Way | Why not |
|---|---|
| Join as text | `a) OR (b` breaks out unless it is parsed twice, and every logged filter carries a copy |
| Test at delivery | It costs every delivery, and a firm with a narrow entitlement could still pull the whole feed to its edge |
| **Join the programs** | Chosen. The index and summaries see the narrowed filter, and one that is already inside is left alone |

A change of entitlement could have been applied in place. But sessions resume from a cut under the filters now in force, so
a wider one would replay events from before the firm was entitled, and a narrower one would drop events that were owed,
both without a word. Telling the client once is not enough either, as that message can be lost. So a session records the
version that it was made under, and any other makes it a tombstone, as expiry does. That is blunt: it would be kinder to
pass the change through a window like any other, which needs a new kind of acknowledgement in every client.

## Quotas

A refusal goes through the same window and log as an invalid filter. Usage is recounted from the logs' state instead of being
tracked, since logs move between brokers and a drifting count would refuse wrongly for ever.

At first quotas held at each broker, which gave a firm 80 times its quota on 80 brokers. The ways to count across them:

| Way | Why not |
|---|---|
| A counter in etcd | It puts agreement on the path of every change, and changes must go on without etcd |
| An equal share for each broker | A firm's sessions gather on a few brokers, so an honest one would get an 80th of its quota |
| Shares lent on request | Exact, but the first change at each broker waits for the lender, which must then survive crashes |
| A keeper for each firm, by hash | Every broker would keep links to hundreds of others, and an idle one pays for their heartbeats |
| **Sums over the relay tree** | Chosen. The links exist, each node has 40 children at most, and nothing is sent unless a count changes |

Each node tells each neighbour the sum of all the *others*. Sending the total instead would make a broker subtract its own
share, without knowing which of its reports the total includes. Rates travel as time spent, not as counts, so that lowering a
quota does not turn the last second's changes into hours of debt. The price is [slack](../docs/security.md#quotas), always in
the firm's favour when a broker fails.

Too many unanswered changes cannot be met by pausing the connection, as too many events are: the confirmation that would
free them is behind them on the same connection. So they are refused, and their text dropped at once.

## The rate of publishing

| Beyond the rate | |
|---|---|
| Refuse the event | A refusal is logged, so it costs the stream nearly as much, and the publisher has a hole to mend |
| Hold back acknowledgements | A million events may be unanswered, and a hostile client need not wait for any |
| Keep the rest of the frame, and take it bit by bit | Exact, but it holds up to 4 MiB for each connection |
| **Take the frame, and stop reading until it is paid for** | TCP holds the rest. A publisher that opens while its firm is in debt is stopped at once, or each new connection would bring a free frame |

## The cost of matching has no quota

`bench/dear_filters` shows [what one firm can do](../bench/results/dear_filters.txt) (processor time, one run on a busy machine). Weighing
filters by how dear they look would not cure it. An honest firm may well have 7,000 filters with a `<>` in them, which are cheap only
because the rest of each seldom passes, and as many that always pass cost 400 µs an event. The cure is to meter the checks that each
firm's filters really cause, and let its sessions fall behind. That needs an index for each firm, or an owner in each record, and was not built.
[Later it was](filter-costs.md), by sampling, and that benchmark now compares the cost model with measurements.

## What went wrong

Revoking one's own credential passed its test once, and then failed. The command was answered before the change was applied,
but etcd's watch can report a write ahead of the write's own answer, and that cut the caller off first. The register now
recognises its own write by whichever way it comes.

Counting only when a log's head had moved, at chores, let a broker that had just taken over a group allow 2,000 more
subscriptions. The test of refusals through a failover caught it.

## Measured

- The referee, with all eleven faults and security on (`scripts/weir-secured`), one run: no violation in 623,304 deliveries
  ([output](../bench/results/security_referee.txt)).
- `bench/tls_cost` at 5% of the load on 6 brokers, three rounds, on a machine busy with other work
  ([output](../bench/results/tls_cost_small.txt)): the brokers used 2.90 cores without security and 3.08 with it, and the
  clients 6.2 and 7.4 s of CPU. The p99 of delivery ran from 6 to 193 ms without and from 4 to 13 ms with, which is noise.
- What the limits cost, without security: 2 million filters loaded onto 6 brokers (`weir bench --scale 1 --events 1000 --changes 100
  --seconds 1`), in three alternating rounds on a badly overloaded machine. Before them it took 12.4, 13.1 and 14.0 s, and 32.7, 29.6
  and 32.2 s of the brokers' CPU. With them it took 18.9, 13.3 and 14.6 s, and 34.6, 31.8 and 32.4 s. Two brokers load as many
  with no refusal.
- Six idle secure brokers, on that machine, made 1,212 writes in 10 s with no firms and 1,244 with 400 that had quotas, over the same 30
  ends of links, and used 0.16 and 0.19 s of CPU. That is one run of each. The sums have not been tried on more than six brokers.
