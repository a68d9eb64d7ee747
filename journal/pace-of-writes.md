# The pace of writes to each client

**Decision.** A connection whose bytes are acknowledged late, twice running, leaves a gap of 1.25 times that delay between its writes (`src/runtime/net/write_pace.h`). The gap fades over eight seconds. It is at most 100 µs for each
connection that the broker has, so a broker with few is unaffected. Changes and writes of over 8 KiB do not wait for it.

## The problem

With 30,000 connections [on 80 machines](threads-on-80-machines.md), p99 was 13 times the floor's, although the brokers had cores to spare. The budget for writes followed only those cores.

Nine brokers and three load machines showed the same, when each had the connections and deliveries that it has in the whole cluster: a p99 of 401 ms, against 34 with one connection for each firm. A load machine could not take
80,000 packets a second, so they queued in front of it. TCP did nothing about it, since each connection had only a few kilobytes in flight. These are medians over a broker's connections:

| Least time between two writes of a broker, µs | Its writes a second | Smoothed round trip, ms | Shortest, ms | Packets in flight | Nine tenths had at most |
|---|--:|--:|--:|--:|--:|
| 25, as released | 32,700 | **83** | 1.7 | **9** | 19 |
| 40 | 23,100 | 19 | 1.5 | 1 | 2 |
| 55 | 18,700 | 22 | 1.7 | 1 | 1 |
| 80 | 13,600 | 24 | 1.9 | 0 | 1 |
| 130 | 10,300 | 12 | 1.7 | 0 | 1 |

*Wrong guess:* that the kernel's round trip would be the signal. Receivers delay the acknowledgement of a lone packet, so it is 12 to 24 ms with no queue at all. They do not delay that of a second. So the watch is on bytes that
another write has followed, and it costs one `ioctl` for each write.

## Options

| Option | Why not |
|---|---|
| A lower fixed budget | It adds 7 ms for each 20 µs where the network has room, and a weaker network needs a lower one still |
| One budget that adapts to all connections' delays | One slow machine with an eighth of the clients decides p99, yet is no majority. And one firm's slow link would delay every tenant |
| Nagle's algorithm | It waits for the delayed acknowledgement, which takes 40 ms |
| Reacting to one delay, and not two | It was no better on real machines (below). In a model, a client that paused for 30 ms every three seconds then had a median of 6 ms in place of 1 |

The model had 1,125 clients behind a queue that took 15 or 25 µs for a packet. Over thirteen variants, the best p99 was 22 and 40 ms, and this one's 25 and 48. It is the slowest to react: 65 and 196 ms in the first three seconds,
against 37 and 85 for one delay.

## Measured

Each row is one run. The hosts withheld up to 2.7 of a machine's 4 cores, so only large differences mean anything. Times are in ms.

| Machines | Build | p50 | p99 | Worst second | Change p99 | A broker's writes a second | Most cores withheld |
|---|---|--:|--:|--:|--:|--:|--:|
| 9 and 3 | Before, one connection for each firm | 35 | 143 | 205 | 311 | 4,800 | 2.6 |
| | Before | 45 | 401 | 467 | 655 | 30,300 | 1.6 |
| | **Paced** | 38 | **102** | 168 | 262 | 26,700 | 1.2 |
| | Reacting to one delay | 40 | 92 | 125 | 233 | 20,600 | 1.3 |
| | A gap of twice the delay | 41 | 209 | 336 | 459 | 21,000 | 1.9 |
| | Fading over 30 s | 56 | 156 | 197 | 401 | 18,300 | 2.3 |
| | Both one delay and 30 s | 53 | 197 | 279 | 524 | 18,700 | 2.5 |
| | A fixed 50 µs | 70 | 270 | 344 | 705 | 16,500 | 2.7 |
| 80 and 24 | [Before](../bench/results/field/relays-80/first-connections.json) | 63 | 803 | 1,343 | 1,376 | 26,000 | 2.4 |
| | [**Paced**](../bench/results/field/relays-80/first-connections-paced.json) | 55 | **270** | 590 | 705 | 21,200 | 2.0 |

On the 80 machines the floor's p99 was 69 and 127, and Tidewater's 160 with one connection for each firm. Three load machines of the run without pacing were stopped while they checked their deliveries.
