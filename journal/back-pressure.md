# Back-pressure that reaches the publisher

**Status: stands.** It follows [one-backlog.md](one-backlog.md), which keeps an edge's backlog cheap but leaves it unbounded. [onset-of-an-overload.md](onset-of-an-overload.md) has since changed what happens before the edges are late, and in a silence.

**Decision.** Edges report how far they have delivered. Once most are late, each stream gives each tenant a window of undelivered events,
and all windows stand for the same work. So the excess waits at the heaviest publishers, and the queue that everybody shares stays short.

## The problem

Streams acknowledged up to 800,000 events a second, which was more than the edges could deliver. A stream is one queue, so another tenant's light feed waited behind
the excess, for 27 s in one trial. So did every change, since a fence travels with the events. Nothing at an edge can mend that: it cannot let an event overtake.

## The rules

| Question | Answer | Why |
|---|---|---|
| How late is an edge? | The age of the first entry that it has not delivered, by the parent's clock, less the round trip | It sees every queue on the way, those in sockets too, and compares no clocks |
| When do limits begin? | When more than half of the children are late by half of the allowed wait. Each relay takes that median, and the stream takes it again | One edge or one site of several can never start them |
| Who sets the pace? | The slowest edge, unless it is a second behind most, or most do under half of what they have lately done. Then the median does | At the median's pace half of the edges would fall behind without limit, and their light tenants with them |
| What about silence? | It counts as on time, and limits end 300 ms after the last report. A child that comes back behind is excused until its lag grows by a quarter | A failure then throttles nobody |
| How large is a window? | The work that the edge does for its heaviest tenant and stream in the allowed wait, over what this tenant's events have cost in the last second | The stream counts both sides in its own events, so it need not know what summaries withhold |
| Who is heaviest? | The edge samples its work every 50 µs, and names the publisher | A feed with few events can make nearly all the work |
| How long may events wait? | 50 ms if several tenants publish, and otherwise 300 ms. It is at least eight passes over the edge's connections. The round trip and the quickest saving are added, and half again | Slowing the only feed makes no delivery earlier, and long batches are cheapest |
| Can a subscriber slow a feed? | If one tenant's subscriptions make over half of an edge's work, only that tenant's own publishers are limited | Otherwise any tenant could slow any feed by subscribing to it many times |

An edge that spends under a fiftieth of its time on events, and is not late, sends nothing. A frame that is larger than a window is taken in parts, since one frame
can be a tenth of a second of an edge's work. `tests/model/admission.pml` checks that lost reports and stopped edges block nothing.

## Figures

`bench/load/overload` ran on an otherwise idle machine of 32 cores, four trials at a time. Three brokers shared three cores, with TLS, and the overload lasted 20 s. Each row is one run.
The capacity is measured afresh in each run, in four seconds and with no other tenant, and it varies by a quarter or more. Goodput is no more exact than that.

| Load | Offered | Goodput | Level, later than the spare capacity allows | Light tenant's p50 and p99, ms |
|---|--:|--:|--:|--:|
| Events | 2× | 95% | 0 s | 41, 90 |
| | 5× | 88% | 0.1 s | 44, 139 |
| | 10× | 83% | 0.1 s | 49, 116 |
| Fan-out | 2× | 92% | 0 s | 56, 114 |
| | 5× | 77% | 0.1 s | 45, 368 |
| | 10× | 79% | 0 s | 52, 622 |
| Dear filters | 2× | 72% | 1.1 s | 48, 167 |
| | 5× | 72% | 0.7 s | 44, 425 |
| | 10× | 64% | **Not within 8 s** | **Not all delivered by then** |
| Before, events | 5× | 50% | Not within 8 s | Not all delivered by then |
| Before, fan-out | 5× | 35% | Not within 8 s | 30, 69 |
| Before, dear filters | 5× | 44% | Not within 8 s | Not all delivered by then |

No broker took over a log or had more than 212 MiB. In runs of six seconds at 5×, goodput was 75%, 50% and 122%. The light tenant's p99 comes from the first second, and is 60 to 130 ms after that.
With a large fan-out it was better off before, when the edge left the heavy tenant ever further behind. The whole of Tidewater on nine brokers had no event held back.

| The script's other trials | Result |
|---|---|
| Flushes of 150 ms | Normal after 3.2 s |
| A broker that runs for 3 ms in every 100 | **Normal after 16.8 s**, and 7.4 s on a busy machine, where most deliveries were on time throughout. It was 2.3 s in an earlier run, and the difference is not traced |
| 1,000 snapshots of 500,000 keys | 1.2 core-seconds |
| A kill with 4M keys | 60 ms |
| A cold start with 30,000 connections, on five cores | **51 s**, against 29 s for the version before. Not traced |

## Options not taken

| | Why not |
|---|---|
| Share by events or bytes, which the stream knows by itself | With a large fan-out the heavy feed has fewer events than the light one. `TenantsInAnOverload` has that case |
| A rate for each tenant, which the edge computes | The edge cannot tell what share of a publisher's events it was sent, and an error in a rate adds up, where one in a window does not |
| Always keep a window, so that no overload can begin with a backlog | A silent relay would then stop its streams until it was found out, and every burst would start slowly |
| An edge judges its own lateness by its queue | A loop that reads 256 KiB from a link in a turn leaves the backlog in the socket |
| Follow the second slowest edge | It needs no measure of load, but one edge always falls behind |

## Wrong guesses

- **That the time to save an entry is part of the path.** On a full processor it is a queue like any other. With its latest value in the window, the allowed wait rose from 50 to 700 ms.
  Only the least of the last ten seconds counts.
- **That a window which is too small shows as an idle edge for long.** The edge's record of its best rate faded in 30 s, so a cluster whose ordinary delay is over the allowed wait would have
  been slowed ever further. The record now fades only while the edge itself is late, and the wait grows with the square of how far the edge is below four fifths of it.
- **That a late edge is late in its live rounds.** One that leaves its heavy tenant behind is on time at once. That tenant's replay now counts, for its own publishers.
- **That one report says what an event costs.** With dear filters an edge spent whole periods on one stream. The others then seemed to cost nothing, and were given windows of 800 events of a millisecond each.
  Those came as single batches, which kept the periods lopsided, and the light tenant waited 7 s.
- **That silence means an outage.** With dear filters one turn took longer than a report lasts, and the edge was excused again and again.

## A slow edge blamed its clients

The simulator's new round of overloaded edges found that sessions could expire at `session_limit` though their clients read at once. The edge came round to each socket so seldom
that every connection had a backlog. A backlog now counts against a client only while its socket is full. `ASlowEdge.DoesNotBlameItsClients...` has the case.

## What is left

- **Dear filters at ten times the capacity still swamp the edges.** In a second run the limits held for six seconds. Deliveries then stopped for most of a second, and the light tenant's delay rose to 10 s.
  A trace of another run, on a busy machine, showed the limits ending for want of reports in three successive seconds. That is the likely cause, since what was waiting is then taken at once.
  Through a silence that follows full windows, a stream could instead go on at its last pace.
- The limits begin only once the edges are late, so an overload of ten times the capacity first admits a few hundred milliseconds of backlog.
- Shares are equal for each stream, so a tenant that publishes on six streams gets six times as much as one that publishes on one.
- A light publisher of a heavy tenant goes ahead of that tenant's waiting events, but shares its window.
- After a general overload has begun, an edge with over half the speed of the others sets the pace until no window has been full for a second.
