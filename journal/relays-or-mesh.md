# Relays or a direct mesh

**Status: stands.** Events reach edges through relays, because a direct mesh of 80 brokers sent nine times the bytes between
sites.

**Decision.** Relays. A mesh is a little faster at 9 brokers, and at 80 it sends nine times the bytes between sites and
has over ten times the p99. It stays selectable: with `relay_fanout=0` every edge attaches straight to every stream's primary.

## The problem

A relay is one more hop for each event and two for each fence. Without it, each stream's primary indexes the summary of
every edge, and an event crosses to another site once for each edge there that wants it. Both sides run the same flow
code; the switch only changes which tier an edge attaches to.

## Measured

`bench/load/tradeoffs routing:default,mesh nine:default,mesh`. Medians of three alternating runs, ranges in brackets, on a
quiet 16-core machine that also ran the load. Raw rows are in `bench/results/tradeoffs/`. Nothing was wrong in any run.

| | 9 brokers: relays | mesh | 80 brokers: relays | mesh |
|---|---|---|---|---|
| Filters; events and changes a second | 600k; 150k, 45k | | 2M; 125k, 37.5k | |
| Delivery p50, ms | 5.1 (4.9-5.1) | 4.5 (4.5-4.6) | 6.8 (6.5-6.9) | 10.5 (8.7-11.3) |
| Delivery p99, ms | 8.5 (8.1-8.7) | 7.4 (7.3-7.4) | 33 (27-44) | 434 (303-590) |
| Change acknowledged p99, ms | 23 (22-24) | 20 (19-20) | 113 (111-119) | 885 (590-999) |
| Broker cores | 4.0 | 4.0 | 20.7 | 22.9 |
| Broker memory, GB | 1.5 | 1.4 | 8.2 | 10.6 |
| Between sites, MB/s | 22 | 36 | 19 (19-26) | 166 (161-167) |

At 80 brokers the machine was nearly full on both sides, so a tenth more work shows as a far longer tail. On separate
machines the gap in latency would be smaller. The bytes between sites do not depend on that: an edge pulls about 15%
of the feed and 53 edges are in other sites, so an event crosses 8 times, where even flooding through relays takes it across twice.

## Wrong guess

That saving a hop saves processor time in a small cluster. It saves none: what the relays stop doing, the primaries do.

## Why not a mesh for small clusters

It gains 1 ms at p99 for 70% more traffic on the links that cost most, and a cluster would change its routing as it
grew. An operator with one small site can set it.
