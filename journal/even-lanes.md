# Lanes of equal weight, and why 80 brokers collapsed

**Decision.** A lane has one stream of every site, and a site has as many lanes as streams, up to four. A relay that is behind takes short turns, and leaves the rest of its backlog in the streams' logs
(`src/core/transit/relay/batch_queue.h`). A primary sends all that a turn has saved.

## The collapse

Tidewater on 80 brokers had a p99 of about 150 ms, or else of seconds whenever the host withheld two cores. Confining the whole run to 18 cores reproduced it, and the logs gave the order:

1. The scheduler gives a relay no more than any other broker, and it needs twice as much. So in a burst it falls behind.
2. It read up to a megabyte from each primary and matched all of it in one turn, which then took 200 to 400 ms.
3. Its children called it silent after 400 ms. There were 195 `peer_down` and 726 `lane_taken_over` in 8 s.
4. The other relays got its streams and 12 million events to replay, and went the same way.

With 384 KiB in a turn, p99 on those 18 cores fell from 11,272 ms to 360, and nobody was taken for dead. That is one run of each on a shared machine.
On the quiet machine it was then 172 with all 32 cores and 98 with 28, while the host withheld 1.5 on average.

*Wrong guess:* that flooding, the bypass or moving streams began it. None came before the first `peer_down`.

## Lanes

A lane was one site's streams, and Tidewater's sites publish 45, 35 and 20%. Six lanes [had hardly helped](policies-under-overload.md), because they only halved each of those.

These are from two runs on 32 quiet cores, in which the waits were changed every 5 s (`experiments/waits-by-role.patch`). Each figure is one second's p99 in ms.

| | Lanes | Calm | With a burst | Cores |
|---|--:|---|---|--:|
| As it was: entries every 15 ms, relays every 10, rounds every 6 | 3 | 48, 42 | 164, 184 | 19.1 |
| Edges at a lower priority | 3 | 53, 49 | 201, 172 | 18.9 |
| Entries every 6 ms, relays 9, rounds 12 | 3 | 50, 38 | 336, 123 | 19.1 |
| Waves | 3 | 86, 39 | 152, 180 | 19.3 |
| As it was | 4 | 43, 43 | 106, 113 | 19.0 |
| Entries every 5 ms, no wait for peers' writes, and a turn every 8 ms at a broker that is only an edge | 4 | 31, 30 | 100, 76 | 17.8 |
| That with edges at a lower priority | 4 | 34, 52 | 168, 160 | 18.6 |
| Waves | 4 | 35, 37 | 96, 72 | 19.3 |

In *waves*, all streams append at the same moment of the clock, and relays and edges wait for every stream. That was no better than plain shorter waits.

*Wrong guess:* that relays needed only priority. They waited less for a core with three lanes, but the edges then waited more.

The lanes and the shorter waits were adopted. For the edges' turns, a version that left input unread until the next round was tried later (`experiments/edges-read-at-rounds.patch`). Alternating on a shared machine,
p99 was 96 and 98 with it, and 104 and 135 without, on 16.5 cores against 17.4 and 16.9. Turns fell by only 7%. It was left out as unproven, and deserves a quiet repeat.

## Small sites

In a site of up to four brokers, each is now the relay of its own stream's lane. On six brokers an event then crosses 6 links in place of 6.5, and both brokers of a site relay the same share.

A primary also sent each live flow only one chunk of 128 KiB in a turn, which is less than a burst of `telemetry` saves. Neither change was timed by itself. With them and much other work, one quiet run each gave:

| Six brokers | p50 | p99 | Append to saved, p99 | Flush, p99 |
|---|--:|--:|--:|--:|
| `logs` | 9.7 | 38 | 14 | 3 |
| `telemetry` | 11.0 | 82 | 41 | 4 |
| `telemetry` with its data in memory | 11.3 | 82 | 41 | 3 |

So the disk is not the limit. The likely one is the link between a site's two brokers, which carries two thirds of the feed each way, with appends queued among the batches.

| Not built | Why |
|---|---|
| Fewer copies in the log | All copying on the loops was 0.2 of 11.6 cores |
| A backup that feeds its own edge from its copy | It would save a sixth of the bytes between brokers, and a quarter on that link. It is the next thing to try, but needs a new protocol |
| No relays in a site of two | It saves a hop for a third of deliveries and no bytes, and doubles those between sites. `relay_fanout=0` gave 590 against 205 on a disturbed host. That is no fair test, since six siblings do not begin by flooding |
