# What limits a cluster's capacity

**Status: a record of measurements at commit `ec4b7d1`.** Tidewater's latency is close to what the network allows, but heavier
loads fall seconds behind while most cores are idle. This has not been mended.

The raw output of these runs is not in the repository. Neither are the loads called A, B and C, which are market feeds of
Tidewater's size that Weir was not tuned on, nor the program that timed bare sockets. So these figures cannot be reproduced from
the repository alone.

## On 80 machines

There were 80 brokers on virtual machines of 4 cores, and 24 load machines. Round trips between the sites were 2, 16 and 18 ms, and
TLS was off. Each case was run once or twice, for 6 to 30 s. No event was lost or wrongly delivered in any. Times are in ms.

The first three rows have no brokers. They give the latency of bare sockets over the same path, which is the least that a broker
could achieve there.

| | p50 | p99 | Worst second | Busiest threads, as a share of a core |
|---|--:|--:|--:|---|
| Bare sockets, over the same six hops | 9-11 | 19.5-23.5 | 27-28 | |
| Bare sockets, with the backup forwarding (five hops) | 8-9 | 18-19 | 32-45 | |
| Bare sockets, with no relays | 12 | 24 | 31 | |
| Tidewater | 10-12 | 22.5-24 | 34-44 | |
| Tidewater on 30,000 connections | 22 | 40 | 59 | |
| Tidewater on 800 brokers, ten to a machine | 25 | 43 | 47 | |
| `listings` | 19 | 270 | 336 | Relays 83-91% and edges about 20%, in this row and the next |
| `logs` | 20 | 328 | 819 | |
| Load A | 17-18 | 1,081-1,737 | 2,687 | One relay 74% and one primary 60% on average; edges 13% |
| Load A, with 12 lanes and 24 streams | 14 | 36 | 82 | |
| Load B | 28-51 | 3,736-5,243 | 6,291 | One relay 95%; edges 18% |
| Load B, with 12 lanes and 24 streams | 16 | 201 | 311 | One primary 82% |
| Load C, with 3 lanes or 12 | up to 4,456 | 34,600-40,900 | 41,900 | Relays and primaries up to 98%; edges 23% |

## On one machine

Eight such unfamiliar loads were run on nine brokers, on one machine of 32 cores. The brokers kept up with two, were 100 ms late on
one, and fell 4 to 36 s behind on five, while they used under 11 cores. Three brokers fell 0.2 to 1.6 s behind on Tidewater itself,
and used about 3 cores.

## What it shows

- Tidewater's p99 is within a quarter of that of bare sockets, so there is little to gain from tuning for it further.
- A cluster of 320 cores has the capacity of about nine threads. Three relays serve each site, each relay carries all of one site's
  streams, and a broker does the work of all its roles on one thread.
