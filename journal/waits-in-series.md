# What each wait buys

**Status: not in the product.** It describes [unreleased-speed-work.patch](../experiments/unreleased-speed-work.patch), and its figures are those of that code. It replaces steps 6 and 7 of [where-the-time-goes.md](where-the-time-goes.md). **The targets of nine brokers and of 30,000 connections are still missed.**

## The problem

Nine brokers had a p50 of 8 to 10 ms, against 1.3 when idle. An event waits at its publisher, for an entry, for several turns and for a round, and each wait had been chosen alone.

## The method

`experiments/switches-by-the-second.patch` puts a threefold burst into every second, and turns each switch on in half of the seconds, in an orthogonal design. The figures are effects in percent on a second's p99,
on its 35th percentile (about the median of its calm part), and on the brokers' cores. Switches that do nothing show up to 3. Runs are on 32 quiet virtual cores. In those marked *, the host withheld
2 to 3 cores, and effects on p99 of under 10 mean little.

| Switch, on nine brokers for 32 s | p99 | Calm | Cores | p99 elsewhere | |
|---|--:|--:|--:|---|---|
| Entries 1.1 ms apart, not 2 | -6 | -6 | +1 | -10 with the data in memory | **Adopted** |
| Then 0.75 ms* | +7 | -1 | +1 | | |
| Entries do not wait twice as long in a burst* | -3 | -1 | 0 | -7 on `logs`* | **Adopted** |
| A round's output leaves before the rest of the turn* | -4 | -1 | +1 | +6 on `logs`* | **Adopted**, though no gain was shown |
| Peers' sockets stay on the loop up to 3 ms, not 1* | -6 | +3 | 0 | -4 on `logs`* | **Adopted**, at 2 ms |
| Up to 10 ms | +5 | 0 | +1 | | |
| Publishers wait 2.5 times as long | -5 | +8 | -2 | +10 on `telemetry` | |
| Or 0.4 times* | +3 | -2 | 0 | +6 on `logs`* | |
| Rounds 1.7 times as far apart | -11 | +12 | -4 | +1 in memory, +5 on `telemetry` | |
| Turns half as far apart | -2 | -5 | +8 | | |
| Openings of changes twice as far apart | +2 | -1 | 0 | | |
| Clients' sockets stay on the loop | +4 | +7 | -13 | | |
| No worker for under 300 µs of work* | +1 | +6 | -3 | -6 on `logs`* | |
| Peers are read last in a turn* | +4 | -3 | 0 | +3 on `logs`* | |
| Sockets and rounds prefer different threads* | -10 | -1 | 0 | -2 on `logs`* | |
| Two threads are woken for one part* | -3 | +3 | +1 | +8 on `logs`* | |
| Workers at nice 5; as `SCHED_BATCH`* | +3; 0 | +1; -1 | 0 | +6; -10 on `logs`* | |
| The loop has slices of 0.2 ms* | +11 | +7 | -1 | -3 on `logs`* | |
| No limit on the pool by slowdown* | +24 | +7 | +1 | +10 on `logs`*, -22 on random load 97499 | Only for an edge with a backlog |

The entry's wait bought the least. Every other wait trades a percent of the cores for 0.5 to 4 percent of the median, so no setting of them gives both 5 ms and 11 cores.

Two more changes were not timed here. A round's writes are shared among an agent for each 32 connections, not 100, since four agents had taken three brokers' p99 from 35 to 33 ms. And a turn of under 0.2 ms
is followed by a shorter wait, since an almost idle relay was taking 3,000 turns a second and so lingered before each. The idle p50 was 1.3 before and after.

## Where nine brokers' cores go

They make 210,000 writes and 133,000 reads a second in 30,000 turns, and the sockets take 5.5 cores. An edge with a third of the connections has rounds more often, and nine streams that each write to eight
peers make 72 flows, where three brokers have few. This profile is from a faster machine that was also compiling, and includes the generator.

| Weir's logic | Kernel | OpenSSL around the cipher | The cipher | Weir's runtime | Allocator | Copies | Other |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 6.2 | 5.5 | 1.1 | 1.0 | 0.5 | 0.5 | 0.4 | 0.6 |

| On a tenth of the load, one run each | Share of the samples | |
|---|---|---|
| jemalloc trims a thread's cache after 4 MiB of allocations, not 64 KiB. OpenSSL borrows 20 KiB for each record | Allocator: 3.3% to 2.2% | **Adopted** |
| Larger caches as well | 2.2% | |
| Input is decrypted straight into a buffer of its size | Copies: 1.25% to 1.17% | **Adopted**, since 70 KiB of input no longer keeps 288 |
| OpenSSL's own AES-GCM is reached without its provider (`experiments/cipher-without-provider.patch`) | 4.5 or 4.8% to 2.8% | It needs the deprecated engines, and would bypass a FIPS module |

In a burst the loops are 99% busy, and workers run on 10 cores and queue for 7. With the data in memory, a burst's p99 was 23 ms against 33, and that of changes 50 against 86. So the disk that all nine share
costs more than any wait.

## 30,000 connections

A write costs the broker and the client about 55 µs together, since nothing of the connection is in a cache, and 46% of the segments are TCP's bare acknowledgements. They cannot be saved, because
writes are further apart than the 40 ms for which Linux delays one. Brokers make about 135,000 reads a second. A change from a client that is not busy needs two, so the protocol allows little less.
By that arithmetic the machine can write to each connection about every 120 ms when calm, before any burst. Nothing was changed.

| Switch, 16 s | p99 on the quiet machine, which was full | On a faster one, also compiling |
|---|--:|--:|
| The [budget](write-budget.md) ignores the slowdown | +26 | -26 |
| It allows 1.7 times the writes | +22 | |
| 2 KiB skip the queue, not 8; or 32 KiB | +12 | +5 |
| Rounds twice as far apart | +1 | |
| Writes are released every 2 ms | | +2 |
| Socket jobs at nice 10 | | -1 |

Single runs of 8 s with the usual bursts showed no better budget either. Brackets give the cores that the host withheld, if over 0.1.

| p99, ms | Seed 51730 | 51731 |
|---|--:|--:|
| As it is | 672 (2.9) | 209 |
| The budget follows the root of the slowdown | 279 (0.4) | 188 |
| And rounds are at most 8 ms apart, before the slowdown | 238 | 197 |
| The same, but the budget ignores the slowdown | 287 | |

The busiest quarter of the connections gets 63% of the bytes, and the quietest 6%. Writing to each by the root of its rate would lower the mean, but the quiet ones would then decide the p99. That was reasoned, not built.

## Wrong guesses

- **That receive windows were too small for a burst.** No socket was limited by one for more than 132 ms of a run.
- **That placing threads better would help.** With 4 to 7 of 32 cores idle, 84% of the workers that were woken did land on a busy core, and waited 0.45 ms. But none of the switches above gained clearly from that.
