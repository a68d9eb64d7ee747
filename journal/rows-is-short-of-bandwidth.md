# A heavy publisher's long wait is the edges' backlog

**Status: record.** On the load `rows`, the publisher with a quarter of the feed [waited seconds](loads-of-industries.md) for acknowledgements. The guess was that one stream
or one connection could not carry it. **That was wrong, and nothing was mended.**

## Measurements

These are **single runs** of `bench/load/hops --brokers 6 --trace`, for 6 s at dc47574e, on 32 virtual cores without AVX-512. Times are in ms.
*Withheld* is the processor seconds that the host took in about 24 s. It fell as the sitting went on, so **the variants cannot be compared**. No delivery was wrong.

| Variant | Withheld | p50 | p99 | Acknowledgement p99 | Saving p99 | Events held back | Busiest shard | Busiest transit |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| None | 4.0 | 205 | 2,294 | 2,228 | 115 | 546,000 | 81% | 63% |
| 26 threads in the generator | 1.6 | 92 | 1,475 | 1,442 | 82 | 484,000 | 79% | 63% |
| No back-pressure, and a client's window of 32 MiB | 0.4 | 36 | 393 | 139 | 98 | 0 | 81% | 72% |
| `io_offload=300us` | 0.2 | 40 | 311 | 131 | 66 | 94,000 | 80% | 65% |
| Nine brokers | 0.3 | 123 | 1,638 | 1,507 | 82 | 160,000 | 68% | 57% |
| None | 0.2 | 29 | 233 | 115 | 57 | 0 | 83% | 71% |

## What they show

- **The stream is not the limit.** In the last run it carried everything with the usual window. In the slow runs it saved an entry in at most 115 ms at the 99th percentile, and its thread was less busy.
- **Acknowledgements took seconds only where much was held back.** [Back-pressure](back-pressure.md) leaves the whole excess with the heaviest publishers.
  If one has a quarter of the feed, an excess of half a second is two seconds of its own events.
- **The machine is nearly full.** Brokers and generator ran on 24 of the 32 cores, and queued for 7 to 13 more. Nine brokers add work and no cores.
- **The work is bytes.** Brokers wrote 3.9 GB a second, since an event goes to many firms' connections. Their sockets took 7 cores, and the generator 6.5. No session had to be replayed.

Whether back-pressure also lowers the throughput here is not known. The heap threads took nearly a core in two of the three slow runs, and a tenth otherwise.

## What to try

In a profile at a sixth of the size, an edge's time on its deliveries' bytes was about two fifths kernel, two fifths OpenSSL and a fifth copies. None of these was built:

1. `Socket::send_all` copies a round's frames into one buffer before encrypting them. A large splice could be encrypted where it lies.
2. `FrameEncoder` reserves for at most 64 KiB on a connection, so larger outputs are copied as they grow.
3. Records that were sealed directly into the send buffer would save two more copies.

Together they are worth perhaps a core or two. That would move the cliff, and would not bring this load to 25 ms on one machine.
