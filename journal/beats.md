# Beats: one packet for each link

**Status: partly replaced.** Relays and edges send in timed batches, so that each link carries one packet for many events.
That stands, but [hops.md](hops.md) halved the intervals given here, to 1.5 and 2 ms.

**Decision.** A relay serves all its children together and then rests (`relay_pace`, 3 ms for 24 children or more). An edge
matches, writes to its clients, opens and closes windows and sends its fence together, and then rests (`edge_tick`, 4 ms).
Neither rests unless it has just sent events. The few hops before them, to the backup and to the relays, stay at one turn.

The rests have [since been halved](hops.md) for a broker that has a processor to itself.

## The problem

At full load 80 brokers and their clients sent 805,000 packets a second, and 180,000 bare acknowledgements, at about 12 µs
each. Counted from the sockets' own statistics, on a busy machine:

| Thousands of packets a second | One pace for the whole loop | Beats |
|---|--:|--:|
| Edges to clients | 280 | 107 |
| Relays to other brokers | 214 | 179 |
| Brokers' cores | 19.4 | 16.6, with direct flushes too |

Every broker is an edge, so slowing its whole loop also slows the three hops that an event makes before it fans out. Those
are cheap, at 48 or 72 links, and the last two are dear, at 480 and 450. For a given total delay, each hop's rest should go
with the square root of its number of links, which is about three to one.

## Fewer links

Halving the lanes halves an edge's links to relays, its fences, and the copies of its summary. At 80 brokers, single runs:

| Streams, lanes | Broker cores | Busiest | Memory, GB | Worst second, ms |
|---|--:|--:|--:|--:|
| 24, 6 | 19.0 | 0.38 | 8.9 | 92 |
| 12, 6 | 19.1 | 0.39 | 8.1 | 90 |
| **12, 3** | 17.8 | 0.47 | 6.8 | 66 |
| 6, 3 | 17.2 | 0.45 | 6.3 | 78 |

A site of under 40 brokers now gets one lane. The price is headroom: a relay carries a third of the feed.

## Not built

Letting the edge's fence trigger its relays' batches, so that the two rests overlap and no clocks are needed. By arithmetic
it saves 0.5 ms at the mean and 2 at most, and makes every batch wait on a round trip that is noisy on real machines.

Shared memory between brokers on one machine would remove most of the kernel's share from the one-machine figures. It would
also get past the firewall rules with which tests cut brokers off, and say nothing of real networks.

## A second thread

Nine brokers are limited by their one thread, a quarter of which went on writing to 44 clients. That part shares nothing with
the rest, so with 12 or more to write to it is handed to a thread (`src/runtime/net/socket_writer.h`). It [encrypts](last-hop.md) too.
In single runs the worst second was 39 ms with it and 49 without, which is within the noise; the loop does a sixth less.
