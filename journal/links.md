# Broken links and long paths

**Status: stands.** When the link between two brokers breaks, a third broker acts as a proxy for it, and time-outs grow with
the measured round trip. A detour does not help a relay whose own network is at fault, so children now also
[leave a relay that passes nothing on](bugs/large-packets-lost-at-a-relay.md).

## The problem

Two attacks showed it on real processes, at ec4b7d1.

- `one-broken-link` cuts a stream's primary from one relay, and nothing else. That relay's whole site got no events of the
  stream, and no change was answered there, for all 30 s of the cut. `weir status` exited 0. A child left its relay only when the
  relay itself was down.
- `long-path` puts one site 250 ms away. It never linked, because a call had to be connected and greeted within `silence`.

The simulator had seen neither, because its cuts always healed before anything was demanded. So it first got two new rounds,
in which a link stays broken, or a path stays long, until clients have been answered and the cluster is whole. One run in ten
also ends with a link broken, so that logs must be trimmed in spite of it. **Of seeds 1 to 1,000, 128 then failed:**

| Complaint | Seeds |
|---|---|
| `progress`: with one link broken, no answer | 45 |
| `progress`: with a long path, no answer | 32 |
| `logs_trimmed`: a broker keeps entries | 25 |
| `recovery`: a broker is not ready | 24 |
| `progress`: subscriptions remain | 2 |

## Broken links

Most roles already take another broker when one is out of reach: a child takes the next relay, and a log takes another
backup. What stalled was everything that needs one broker in particular:

- the standing flow from a stream's primary, with the fences and floors that go up it;
- a replay from the primary, for a relay's cache or for an edge;
- the root of the tree that adds up quotas;
- a former holder asking whether it may delete its copy, and a backfill from a former holder.

There were three options. Only the last was built, so the first two have reasons and no numbers.

1. **A relay tells its children what it cannot serve, and they go elsewhere.** This was the plan. It mends only the first item,
   and only where another relay will do. It needs more for a site of one broker, for `relay_fanout=0`, and for two relays
   that each lead a stream of the same strand and cannot reach each other. Replays, quotas and former holders would each need a rule of
   their own. Every child would send its summary to a new relay, also when the primary is merely dead and no relay can do better.
2. **Wrap frames and route them over existing links.** This needs flow control of its own, or the broker in the middle must buffer without
   limit, and it puts a header on the event path.
3. **A third broker acts as a proxy.** The caller opens a new connection to it, and it opens one to the target and copies frames
   (`Forwarder`). The two ends greet each other and send heartbeats as on any link, and TCP gives flow control. The four users
   above call `reach_by_any_path` in place of `reach`, and nothing else in routing knows of it.

Such a *detour* is sought once the direct link has been failing for half of `silence`. By then the logs of a killed broker have
moved, so an ordinary failover seldom makes one. It is left once the direct link has lasted for `settle`, so a link that comes
and goes draws nothing back. A primary and its backup never use one: a log whose two copies depended on a third broker would
not survive that broker's crash unharmed. They find another partner, as before.

A detour adds no trust: brokers already take each other's word for who they are, the broker in the middle dials only addresses in
the roster, and it forwards a connection only once. Nor does it bear on who is taken for dead, which only direct links decide.

A detour costs the broker in the middle a copy of one flow. When relays come to be assigned by load, a relay on a detour can be
treated as a dearer one and relieved. It no longer has to be for the sake of progress.

With it, `one-broken-link` held deliveries for 0.96 s and changes for 0.86 s, and lost nothing. In the story `AnyLink`, every
link of four topologies is dropped, dropped one way and refused in turn. Each costs less than 3 s once, and then no log moves.

A broker cannot tell a broken link from a dead peer, but `weir status` can, since it asks both. So a report only lists whom
its broker cannot reach, and `weir status` names the link if the peer has answered too. Had it been a problem in the broker's
own report, `weir drain --retire` would have waited for ever on a dead broker's account.

## Long paths

One time-out did two jobs: it said when to treat a peer as down, and when to give up the call. They are now apart. A call that is
unanswered after `silence` marks its peer down, as before, but stays open for 5 s while newer calls are made.

- **A longer time-out alone** would have slowed the search for a backup. **One that doubles** would have slowed a link's return
  after a cut, since TCP resends its first packet ever more rarely. Neither was built.
- With several calls open from each side, the old rule for crossed calls, which went by time, could not work. Now the broker with the lower id
  chooses one connection and says so. A greeting carries the number of links that its sender has had, which tells a late duplicate from
  a call made after the link was lost.
- On a long path TCP itself goes quiet, for a round trip while its window grows and for two after a loss. So a link is allowed
  half of `silence` plus two round trips, if that is more than `silence`. At the defaults nothing changes below 175 ms. Heartbeats measure the round
  trip and only the least counts, so a busy peer earns nothing. The kernel's figure would be wrong for a detour.

The client had the same fault, softened by a time-out that doubled. It now asks another broker after 500 ms and leaves the first
call open. It takes the round trip from the kernel, and so do the time-outs of `weir status` and other commands, which are thus no
longer for a dead broker than they were. A broker's checks on etcd allowed 800 ms for a new TLS connection and a request. They now
follow the last answer's time.

| With TLS, on a busy machine | 250 ms | 1,000 ms |
|---|---|---|
| `long-path`: a subscribe at a near broker, while the far site starts | 0.8 s | 3.0 s |
| `weir status` through a near broker | | 3.1 s |
| `weir status` through a far broker, which is as far from etcd | | 8.1 and 9.1 s |
| `weir pub` of one event under a new name, at a far broker | | 5.0 and 5.5 s |
| The same under a known name, redirected from a near broker | | 4.0 s |

## What the simulator found next

With both attacks gone, about one seed in 3,000 still failed. These three causes are all older than this work.

- **Two holders took the same stand-in from each other for ever** (seeds 5045, 8644 and 9179 at the time). When primary and backup
  are cut apart, both invite the same third broker, and each invitation undid the other's snapshot. Nearby, one wins by
  speed. Between sites neither did. The third broker now stays with its source for a time that doubles (`SourceLock`). Always preferring the primary
  would be wrong, because it may be the one without etcd.
- **A gap was repaired for ever** (8642, 9915). Batches wait behind a gap, and when there were too many all were thrown away, with
  their markers. If a repair outlasts the room, the next does too, and no fence ever passes. Now the oldest are kept. A replay also moved only
  8 batches in a round trip, or 1 MiB a second at 1 s. Its window now grows with the round trip, up to `link_backlog_bytes`. In
  the simulator, 2 MB in 4 KiB batches across 250 ms took 18.5 s before, and the story now allows 6.25.
- **A move never finished** (291). A proposal needs a recent answer from etcd, and each time that went stale the recruit was
  asked again, which took longer than the answer lasted. The next read now begins before the last is stale.

After those, 2 of seeds 1 to 25,000 failed (3936 and 18010), and they were slow rather than stuck. Both had drawn a client buffer
smaller than one replayed batch. Each batch then puts the session behind again, its replay is thrown away, and it catches up by one
batch in each round trip. They were answered 49 s and 39 s into the round, where 30 s is allowed. At the defaults the buffer holds
256 batches, but any slow reader far from the log lost its replay in the same way. Now a cohort that is reading a log pauses while all
its clients' connections are full (`CatchUp::pause_for`), and both seeds pass within the same 30 s. At most 16 cohorts are paused at once, and they
do not take the places of those that can run.

Before that last change, and with a longer limit for such small buffers, seeds 25,001 to 75,000 all passed, with the new assertions in
`src/core/flow` and `src/core/cluster` on. So did about 98,000 runs of the broker
fuzzer's cluster with random edits to the frames between brokers, which was to check that no assertion can be tripped by a peer.
After it, seeds 1 to 10,000 passed with 30 s for all.

## Wrong guesses

- That the attack's cause, a child that keeps a useless relay, was the class. Of the 25 seeds that did not trim, 19 named a
  session group, which has no relays. A former holder has to ask the primary before it deletes its copy.
- That a test at 250 ms would fail on the old code. With six brokers it passed, probably because time-outs are checked only once in a
  heartbeat. The test uses 300 ms.

## The rules as built

These are the exact rules and thresholds at version 0.1.0.

If two healthy brokers cannot reach each other, what passes between them waits for about a second. Logs that the two held together
each get a new second copy. Events, and all else that must pass between them, are proxied by a third broker until the link has
been back for `failback_delay`. `weir status` names a broken link that either broker has a use for. That is a warning, unless
something is waiting for the link, or a failover would need it, as it would in a cluster of three. Then it exits 1.

Clients are proxied too. A client that cannot reach the broker that has its session or stream waits for about two seconds, and
then connects through another broker. It goes back once the direct path has lasted for three seconds. That serves native clients,
a broker's [STOMP](../docs/stomp.md) gateway and its console alike, so let brokers connect to each other's client ports. `weir status`
warns of each broker that is [proxying for clients](../docs/limits.md#limits-at-each-broker). If a gateway has needed a broker for six
seconds and reached it by no path, status exits 1 and says which. `weir status` and `weir top` connect to each broker directly, so
they show one that they cannot reach as down.

Between two brokers of a site, a path that loses large packets is found within about ten seconds, and then counts as a broken link. A broker
whose links are all like that loses its logs.

A path that passes small packets but loses large ones, as a wrong MTU does, counts as broken for a client too. Finding that out takes
it five to seven seconds.

Round trips of up to a second need no settings, whether between brokers, from a client, or from a broker to etcd. Expect these
costs:

- Every change of filter, in every site, takes at least the round trip to the furthest stream.
- With three sites or more, a failover or a new name takes a round trip to the nearest other site, for the
  [witnesses](../docs/runbooks.md#too-few-witnesses-answer).
- If the round trip is over 175 ms, a peer may be silent for half of `heartbeat_timeout` and two round trips before it is taken
  for dead. Near peers are judged as quickly as ever.
- A path that suddenly becomes much longer may lose its connection once.
- In one round trip to its backup a log saves at most `unsaved_bytes`, or eight entries if that is more.
- In one round trip a replay moves at most `link_backlog_bytes` of each stream, or 64 times `chunk_bytes` if that is more, and a
  new second copy gets `chunk_bytes`, or up to 128 KiB if chunks are small. So give each site at least three brokers, which keeps
  both copies of its logs near each other through a failure.
- etcd's own elections time out after 400 ms, as `weir plan` sets it up. A majority of its members must be nearer to each other
  than that, also after one has failed. If a site is further away, put all of etcd's members in the others.

A relay is judged by what it passes on, and not by its heartbeats. A child sends a fence when a stream has been quiet for a while. If that
fence does not pass although the stream's primary answers one directly, the child passes the relay over, for twice as long each time
([`core/flow/relay_watch.h`](../src/core/flow/relay_watch.h)).

The broker in the middle may itself send Ended with channel 0: `protocol_error` if it has no version in common with the client, `unauthenticated` for a bad credential, and `unavailable` if the address
is not that of another broker, if it cannot reach that broker either, or if the tenant is at [a limit](../docs/limits.md#limits-at-each-broker).
It closes a connection on which it has copied nothing for 12 s more than `heartbeat_timeout`, as happens if the client stops reading,
and one on which TCP has resent its bytes to the far broker in vain for 4 s more than `heartbeat_timeout`.
A client need not use Forward.

### Time-outs on long paths

A peer is taken for dead after `heartbeat_timeout` (700 ms) of silence. That falls to 400 ms if it had been sending for 1.4 s with no pause
of over 117 ms, so under load one stall of 400 ms causes a failover. Clients judge their brokers likewise. A broker that itself mostly waits for a processor allows up to three times as long.

- A proxied broker or client goes back once the direct path has lasted three seconds.
- The test of large packets applies to clients, and between brokers that may share a log.
- Beyond 175 ms, or 100 ms after steady traffic, a peer is taken for dead only after half of its time-out and two round trips.
- In one round trip, a log saves about `unsaved_bytes`, a replay moves about `link_backlog_bytes` of each stream, and a new copy gets about
  `chunk_bytes`.
- etcd's elections time out after 400 ms, or three round trips between its members if that is longer. Members whose paths have grown restart unaided to allow for that.
