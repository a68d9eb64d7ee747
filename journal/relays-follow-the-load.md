# Relays follow the load

**Status: replaced** by [lanes-and-blocks.md](lanes-and-blocks.md).

**Decision.** A child routes each stream by itself. A relay that has too much work advises its own children to take its dearest streams
elsewhere, and a relay whose stream has become cheap advises them to go back (`src/core/transit/relay/relay_load.h`). Nobody has to agree.
Lanes remain only as the packed state, and sublanes are gone.

## The problem

On 80 machines, three relays in each site filled while the edges stood idle. Twelve lanes took one load's p99 from over 1,000 ms to 36
([capacity.md](capacity.md)). But each relay holds every child's summary and a link to each, so twelve are a waste on a light load.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| One broker in each site publishes an assignment | It needs a leader, reports of load, and versions, all for soft state |
| Every child packs streams by weights that the primaries announce | One weight that changes can reshuffle the others, and a primary does not know what its stream costs a relay |
| Always many relays | On Tidewater with 80 brokers about half of a relay's work is links and updates, which every relay repeats |
| **Each relay sheds its own load** | Chosen. Children that disagree cost only bandwidth |

## How it works

A stream's *spread* is 0 while it shares its lane's relay, and otherwise the number of relays that it has to itself: 1, 2, 4 and so on, while each
keeps three children. The layout names those relays, so children that get the same advice meet at the same broker. Doubling the spread leaves half of the children
where they are.

A stream's cost is the relay's measured time in matching it, and an estimate for the bytes that it sends. Above 0.6 of a core, the relay sheds its dearest stream, one at a time.
At first the limit was a quarter, to leave room for a threefold burst, and several could go at once. A stream goes back once it has been so cheap for 12 s that its whole lane would
fit twice over, so nothing moves under a steady load. A child that starts later asks the lane's relay. That relay sees a stream which few of its children
want, and sends them after the others.

A move is the same as a return from a failover: the new relay is sent the summary slowly, and both carry the stream for a moment.
`tests/model/move.pml` checks that a change which passes through one relay is not undone by the other. It holds in 5.7 million states, and each of four
shortcuts breaks it. The simulator moves streams in about one seed in five.

## What is not known

- No run has shown a gain. On one machine more relays only add work, and [on real ones](#on-27-machines) the runs with moves were worse.
- The target is chosen by position, not by its load. A site with no more brokers than lanes never spreads.
- A move takes about 6 s with a summary of 25,000 entries, so it follows a day's load and not a burst.
- The cost leaves out what a relay pays for each child and each update, because moving a stream does not lessen that.

## Joining batches at a relay

With no timer at all, a relay sent each child a frame for every batch of every stream: about two events a frame on Tidewater, each with the names again.
It now joins a stream's batches for as long as [the batching rule](linger.md) allows for its number of children. A relay whose children all flood forwards
at once. This was measured only together with rarer fences, on a saturated machine: 22.3 and 21.1 cores before, 21.4 after, which is within the noise.

## Very skewed loads on one machine

`bench/load/spreading`, at a twentieth of the load and of `relay_work`. Both seeds have three publishers. Nothing was wrong in any run.

| Load | Relays in a site | Settled after | Packed again after |
|---|---|--:|--:|
| Seed 12, three sites of 12 | 4, then 6 | 15 s | 15 s |
| Seed 198, one site of 27 | 4, then 13 | 42 s | 56 s |

Earlier runs showed three faults, which the second row no longer has:

- Each site's first publisher was in the same lane. Large sites now begin in different ones.
- Parts of a stream went to the busiest primary while other brokers idled. Holders of streams are now left out, if there are enough others.
- With one stream in a lane, parts went back and forth. A part now goes back only if six like it would fit.

The parts are still uneven, from 2,500 to 38,000 events a second, because they are placed by position and may meet.

## The question for real machines

On one machine streams spread and pack as they should, but every new relay takes its processor from the others. **When idle machines exist, does spreading lower the p99 of a heavy or
very skewed load, compared with never spreading (`relay_work=1s`)?** And is a relay the busiest broker then, or a primary, which cannot spread?

One site answers that: 27 brokers, with a third of the filters and changes, and the whole feed. The loads are `adverts`, `listings` and random seed 198, in which one of three publishers sends 48%.

## On 27 machines

They ran as three sites of nine, with the whole load, so each edge had 74,000 filters and no broker was idle. The limit was still a quarter of a core. Each figure is the p99 of one run of 40 s, in ms.

| Load | Never spreading | Spreading |
|---|--:|--:|
| `listings` | 188 | 6,947 |
| Seed 198 | 172 | 803 |

On `adverts` no stream spread, because updates were most of a relay's work. The logs of the other two show this:

- **A move took 23 to 28 s.** For all that time each child sent its updates to one more relay, and the old relay had no relief. Relays' loops were 70 to 95% busy even without moves.
- **Moves overlapped.** On both loads a site had two under way.
- **Seed 198 recovered once its moves ended,** from 2,294 to about 120, which is no better than without them. Its busiest relay fell behind after its own edge had begun to flood.
- **`listings` broke down in a site that had not begun a move.** Its relays paused four seconds before their first, and then two edges flooded. So moves may only have worsened it.

The limit is now 0.6 of a core. Events are then most of the relay's work, and it could hardly ride a burst anyway. That value was reasoned, not measured, and the runs on one machine were not repeated with it.
The question above is still open for a site with idle brokers. Moves must become quicker first, and a relay should be able to shed children, which would [divide its updates](routing-table.md#not-solved).
