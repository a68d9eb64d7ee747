# How precise a summary should be

**Status: partly replaced.** [Remainders](remainders-in-summaries.md) have taken the place of exclusions, flooding [needs a grant](flooding-by-grant.md), and relays have [a rule of their own](what-covering-saves.md).

**Decision.** An edge sends its filters' terms *unmerged*, with a little slack and the values that they exclude. A relay still merges
them into [boxes](summary-policy.md). Either *floods*, with the one entry TRUE, when its summary saves less than it costs, and decides that
for itself (`src/core/flow/flood_policy.h`). The setting `summary_policy` is gone.

## The problem

Boxes were tuned on Tidewater. On other loads they kept little back, and still cost their upkeep and a second matching at the relay. And
where an edge has a third of a site's filters, it wants so much of the feed that no summary can help.

## Boxes against unmerged terms

`summary_bench SHAPE merged unmerged`: one site of 27 edges with 25,000 filters each, one run of each. The figures are events pulled for
each one wanted, and in brackets updates for each change. They are counts, so they repeat exactly. No run missed an event. The grid had
8 to 16 steps in a band. Seeds 1 to 8 were looked at while designing, and 21 to 30 were not. The random loads had no arithmetic yet.

| Load | An edge wants | Boxes | Unmerged | Unmerged, with exclusions |
|---|--:|--:|--:|--:|
| Tidewater | 9% | 1.43 (0.32) | 1.01 (0.56) | |
| gauges | 15% | 6.76 (0.01) | 1.06 (0.91) | |
| payments | 11% | 1.01 (1.19) | 1.00 (1.18) | 1.00 (1.18) |
| telemetry | 4% | 3.12 (0.98) | 2.71 (1.06) | 1.02 (1.06) |
| rides | 18% | 2.45 (1.30) | 1.07 (0.90) | |
| logs | 6% | 2.77 (0.36) | 2.73 (0.38) | 1.00 (0.38) |
| listings | 21% | 1.38 (0.81) | 1.06 (0.79) | |
| adverts | 15% | 6.46 (0.46) | 1.07 (0.90) | |
| Random, seed 1 | 18% | 5.37 (1.33) | 1.20 (0.83) | |
| 2 | 16% | 5.76 (0.17) | 1.26 (0.40) | |
| 3 | 21% | 3.64 (0.74) | 1.02 (0.85) | |
| 4 | 22% | 4.06 (1.74) | 1.22 (0.91) | |
| 5 | 24% | 4.02 (0.08) | 1.11 (0.54) | |
| 6 | 6% | 2.19 (1.01) | 1.03 (0.56) | |
| 7 | 25% | 3.99 (0.02) | 1.20 (0.76) | |
| 8 | 22% | 4.48 (0.04) | 1.10 (0.58) | |
| 21 | 19% | 1.55 (0.95) | | 1.05 (0.74) |
| 22 | 16% | 3.17 (2.10) | | 1.11 (0.50) |
| 23 | 2% | 1.08 (1.85) | | 1.07 (0.62) |
| 24 | 19% | 3.12 (2.35) | | 1.03 (1.10) |
| 25 | 4% | 23.55 (0.04) | | 1.04 (1.24) |
| 26 | 17% | 5.78 (17.77) | | Not run: the boxes used up the time limit |
| 27 | 9% | 3.51 (0.41) | | 1.06 (0.77) |
| 28 | 10% | 1.82 (2.69) | | 1.03 (1.02) |
| 29 | 16% | 5.46 (0.38) | | 1.05 (0.73) |
| 30 | 20% | 4.88 (0.27) | | 1.14 (0.83) |

Boxes fail because their slack and their merging go by geometry, and cannot see where events are dense. Two and a half widths of slack on
each side is harmless around a price that rarely trades, and six times the traffic in the middle of a bell curve.

Each part of the unmerged policy by itself:

- **Giving a dropped entry's id to the next new one** makes a change one update in place of two. What remains above 1 is filters with
  several terms. An id may be used again only after the updates that replaced it have been sent, since puts are not ordered among themselves.
- **Excluded values** matter on two shapes, where the excluded value is most of the feed: 2.7 became 1.0.
- **Slack is rounding to a grid,** so that finding the covering entry is one hash lookup. On Tidewater, grids of 1 to 2, 2 to 4 and 8 to 16 steps
  pulled 1.18, 1.08 and 1.01, for 0.41, 0.48 and 0.56 updates. The default is 4 to 8 steps. With it, 80 real brokers pulled 1.03 for 0.58.
- **Covering** looks only among terms of one or two tests, in short lists. Exact covering [was too dear](summary-policy.md).

It costs an edge 3 to 11 µs a change on a busy machine, against 0.6 to 2 for boxes, whose sweeps come on top.

A version in between started each edge with boxes, and unmerged when they pulled over 1.5 times (commit "summary: an edge sends its filters
unmerged where boxes pull too much"). The table left boxes nothing to win but Tidewater's updates, so that choice was deleted.

Between sites, boxes stay. A site wants 29 to 99% of these feeds, apart from 18% on `logs`, and its boxes usually pull all of it, so
most relays flood. On Tidewater they pull 1.08 times what is wanted.

## Flooding

A child samples about once a second: the feed (parents report what they withheld), what it pulled and wanted, and its churn. It floods if
the unwanted events that it is spared are worth less than its upkeep and its share of the parents' matching. The prices are rough
constants. Only their ratios matter, and they were set from profiles of two loads, not fitted.

| Rule | Why |
|---|---|
| Back to precise only for twice the gain, with a wait that doubles | While flooding, a child knows what it wants but not what a summary would pull |
| Churn is set against the busiest feed so far | Otherwise a quiet night leaves every edge flooding when the market opens |
| With no events yet, one of up to four siblings floods from 16,384 members on | Building a large summary and dropping it again would spoil the first second |
| Loading is not churn | It would make a large site flood just before its feed starts |

A stream's entry now holds its events as a batch does, so a parent forwards to a flooding child by copying. That also leaves the
publisher's name and the attributes' names out of most stored events.

On 9 brokers with TLS, single runs on a busy machine: the released version had a p99 of 117 to 139 ms, and without its lease 76 to 100,
both on a quiet machine. Flooding with whole batches gave 92, so by itself it gained nothing that could be measured: the edges' loops were
still full with deliveries. Letting backups flush at once, and taking the timers out of relays, then gave 46, and p50 fell from 17.4 to 10.5.

## A tenant's dear filters at a relay

Boxes bounded what one tenant could cost a relay. Unmerged terms do not, and a relay knows no tenants. So a parent whose matching takes far
longer than sending everything would, for 20 ms in 50, sends everything for two seconds (`match_bypass.h`). The filters then run at their edge,
which charges for them. The price is that the edge's siblings get the whole feed meanwhile. This has a unit test, and was not measured under load.

## Wrong guesses

- **The first prices let `telemetry` on six brokers go back to a precise summary.** An edge there wants a fifth of a feed of large events, so
  it looked worthwhile. But the upkeep of 333,000 unmerged filters at three relays fell on the same six loops, and p99 was 3.6 s. A change is now
  priced at 28 µs, with loop time counted double.
- **Flooding inside the merged policy,** as a retired entry TRUE, was neat and lasted half an hour. With a third policy it was simpler to have one class that
  moves members between any two (`switching.h`). That keeps a reference to each filter, which is about 180 bytes if nothing else holds it.
- **Checking batches was thought free.** With small events it is 0.4% of a loop. With `telemetry` it was 10%, since each event's header is a miss into
  another core's cache. It now prefetches, and a broker does not check what it sends itself.

## Not solved

With 80 brokers on one machine of 32 cores, each of the nine relays takes half a core at the mean rate, and a burst fills it. About 38% of that is
sockets and TLS, a quarter matching and encoding, and a fifth the index's updates. [More relays](relays-follow-the-load.md) would each repeat the first and the last.

### Eighty brokers sometimes collapse, and the summary's policy is not the cause

Tidewater with TLS on 32 quiet virtual cores, 8 s for each run. Each figure is one run's p99 in ms, and 47954efc had 84. Each group ran on a
host of its own, and hosts differ by more than the variants do. A star marks a run from which the host withheld over one core.

| Group | Variant | Edges unmerged | Edges with boxes |
|---|---|---|---|
| 1 | 2def0698 | 401 | 500 |
| | Edges never flood | 508 | 233 |
| | Nobody floods, no warm backups | | 270 |
| 2 | 2def0698, profiled | | 5,767 |
| | No bypass of matching | 9,961* | 15,466* |
| | No bypass, nobody floods | 1,278 | 9,437 |
| | The same, no warm backups, closer fences | | 434 |
| | No bypass, nobody floods, `linger` 400 µs | | 328 |
| 3 | `relay_work` 1 s, closer fences and flushes | 393, 541, 16,515 | 475, 5,767, 11,796* |
| 4 | The same, and one of many siblings floods only if it pulls half the feed | 590, 6,423, 12,583 | |

A run either has a p99 of a few hundred ms or collapses. Groups 2 and 3 counted what happened. In each of their seven collapses relays moved
streams (2 to 110 moves), and wherever edges were allowed to flood, 5 to 8 did. No other run had an edge that flooded, or more than one move.
Whether those start a collapse or only follow it is not known. [A later entry](policies-under-overload.md) has the causes that were found.

Wrong guesses: that boxes would cure it, that the bypass fired (it did not in the four collapses where that was counted), that a higher `relay_work` would stop
the moves (110 in one run), and that churn alone made edges flood. The last two rules are in `experiments/crowded-relays.patch`.
