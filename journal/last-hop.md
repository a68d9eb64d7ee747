# The last hop

**Decision.** Plain `send` under epoll, at most once for each connection in a turn. A busy broker's turns are paced
(`turn_pace_us`), and after writing to clients it rests 50 µs for each, up to 4 ms (`client_pace_us`). io_uring is in
`experiments/last-hop-io-uring.patch`.

## The problem

A write to a socket costs as much as hundreds of deliveries added to a buffer. So either there must be fewer writes, which
costs latency, or cheaper ones. The io_uring side submits all of a turn's sends to clients in one system call, without
blocking, on a single-issuer ring. Reads stay with epoll on both sides. Registered descriptors and multishot receives were
not built.

## Measured

`bench/load/tradeoffs nine:default last-hop-firm last-hop-algo`: 9 brokers at 0.3 of Tidewater for 6 s. Medians of three
alternating runs, ranges in brackets, on a quiet 16-core machine that also ran the load. Raw rows are in
`bench/results/tradeoffs/`. Nothing was wrong in any run.

| Connections | Policy | Delivery p50, ms | p99, ms | Broker cores |
|---|---|---|---|---|
| 120 (`firm`) | **Paced turns, rest, send** | 5.1 (4.9-5.1) | 8.5 (8.1-8.7) | 4.0 (3.7-4.2) |
| | Paced turns, no rest, send | 5.0 (4.7-5.0) | 8.1 (7.8-8.7) | 4.5 (4.1-4.5) |
| | Paced turns, rest, io_uring | 5.1 (4.9-5.1) | 8.5 (8.1-8.5) | 4.1 (3.7-4.2) |
| | Write at once: no pace, no rest | 2.1 (2.0-2.2) | 5.0 (4.4-5.4) | 9.1 (8.7-9.2) |
| 9,000 (`algo`) | **Paced turns, rest, send** | 14 (13-15) | 51 (50-53) | 8.4 (8.3-8.6) |
| | Paced turns, no rest, send | 13 (11-20) | 54 (47-64) | 9.2 (9.1-9.2) |
| | Paced turns, rest, io_uring | 13 (12-18) | 48 (46-64) | 7.7 (7.6-8.6) |
| | Paced turns, no rest, io_uring | 11 (10-15) | 54 (41-60) | 8.8 (8.7-8.9) |

- Pacing turns is the choice that matters: 3 ms for less than half the processor time. With a core to spare for each
  broker, `turn_pace_us=0` and `client_pace_us=0` buy those 3 ms back.
- The rest saves about a tenth of the cores with either kind of connection, for no change in p99 beyond the noise.
- With 1,000 connections each, the brokers were close to a whole core under every policy, and p99 was twice the 25 ms aimed
  for. No policy here cures that; more edges do the same work on more cores.
- io_uring gains nothing with few connections. With many it saved 8%, 9% and 0% of the cores in the three rounds, and p99
  did not move beyond the noise.

## Wrong guess

That a thousand system calls a turn were the cost, so that making them one would be a large gain. Removing nearly all of them
saved under a tenth. The rest is presumably TCP's own work for each segment, which the ring does just the same. That is too
little for a second way of sending, which would not cover TLS, and which container runtimes often forbid.
