# The last hop

**Status: stands.** An edge writes to its clients with plain `send` calls, in batches, because io_uring saved too little.
[beats.md](beats.md#a-second-thread) later moved large rounds of writes to a second thread.

**Decision.** Plain `send` under epoll, at most once for each connection in a turn. A busy broker's turns are paced
(`turn_pace_us`), and after writing to clients it rests 50 µs for each, up to 12 ms (`client_pace_us`), or longer if the
machine cannot keep up. io_uring is in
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

## 30,000 connections on one machine

A session gets so few events that nearly each is a packet, and a packet costs the two ends some 20 µs, three quarters of it in
the kernel. At 24,000 events a second the machine is over half full, and a burst fills it. The rest after writing is not the
floor: at that rate it is about 2 ms, and shorter than the edge's beat. The floor is the 19 to 22 ms that the hops before it take
in any second. No way was found to make a packet much cheaper: see above, and [the client's side](client.md).

At higher rates the couriers took every processor, and starved the matching and the readers. So a courier now asks the kernel
how long it queued for a processor. Once that is longer than it ran, rounds of over 80 writes earn an extra rest, of up to two
thirds of a heartbeat (`src/runtime/net/client_pace.h`). A broker with a processor to spare never takes it.

Worst second in ms, single runs on a busy machine (`bench/results/last-hop-exploring.txt`):

| The extra rest | 100,000 events/s | 500,000 | |
|---|--:|--:|---|
| None | 107 | | |
| Set by hand, 80 ms in all | | 2,294 | |
| In proportion to the queueing in the last four rounds | 121 | 541 | One unlucky round earned the whole rest, in any second |
| Growing for as long as there is queueing | 121 | 242 | It crept up to the limit at both rates |
| In proportion to the mean over 0.2 s | 82 | 270 | Seemed to do a little harm at 45,000 |
| **The square of that** | | | Below |

The losers differ by a line or two, and were not kept. On a quiet machine (`bench/results/connection-each.tsv`, single runs)
the full rate's worst second went from 4,981 to 377, and its median from 344 to 90. 250,000 a second had 213, and 22,000 had 25.6.
The host held up the runs at 30,000 and 100,000, which show nothing.

## Encrypting on the courier

The loop decrypts what a client sends while the courier may be encrypting for it, and OpenSSL's state is one object. Not
reading such a client until the courier is back would hold up publishers and Confirms for a whole round. So the stream has a
lock, which the courier holds while it encrypts into a buffer of its own, and not while it writes. Only this was built.
