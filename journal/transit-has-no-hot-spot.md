# Where transit's cores go, and why nine streams stay

**Status: record.** The aims were 9 cores and a p50 of 7 ms on nine brokers, and one core when nearly idle. **None was met, and nothing here changed them.**

## The profile

One site of three brokers carried a fifth of Tidewater, with TLS, on four cores of a busy machine. Figures are percentages of the brokers' processor time, from 5 s of sampled stacks.
At full size nine brokers take 11.5 cores: 6.3 on the shards, 3.9 on transit and 1.1 on workers. The proportions here are about the same.

| Work | Transit | Shard | Workers |
|---|--:|--:|--:|
| The kernel's sends and receives | 10.5 | 7.3 | |
| OpenSSL's record layer; its cipher | 4.2; 1.8 | 2.8; 1.2 | |
| Starting flushes | 3.4 | | |
| Sleeping, waking and interrupts | 5.2 | 4.3 | 0.6 |
| Publishers' events, from checking to answering | 4.0 | | |
| Following and forwarding streams | 3.3 | | |
| Session logs: following, checking and snapshots | | 4.3 | 1.6 |
| Warm backups | | 0.6 | 1.7 |
| Encrypting receipts and positions | 0.6 | 0.7 | |
| Allocating OpenSSL's buffers | 0.7 | 0.5 | |
| All of the thread | 41 | 50 | 6 |

Some rows overlap. Three fifths of transit is the price of its packets, flushes and turns, and [each fewer of those costs latency](one-tick.md#what-each-row-is-worth). No other item
would give more than 0.15 cores, which is less than two runs differ by. The largest that remains is [OpenSSL's record layer](tls-records.md).

## One stream for each site

Nine brokers, with TLS, for 8 s on 32 quiet virtual cores. Each row is one run, and times are in ms.

| Load | Streams | p50 | p99 | Worst second | Cores | The busiest transit thread |
|---|--:|--:|--:|--:|--:|--:|
| Tidewater | 9 | 8.7 | 32 | 41 | 11.5 | 46% |
| | 3 | 9.2 | 29 | 37 | 10.4 | 57% |
| With a key on every event | 9 | 9.5, 9.7 | 45, 43 | 54, 53 | 12.6 | 61% |
| | 3 | 10.8 | 96 | 147 | 11.4 | 84% |

Three streams save a core, and no latency. But one thread then takes nearly half of the feed, and with keys it is full in every burst. A cluster keeps its number of streams for life,
so the default stays. A cluster whose feed will stay light can be founded with `--streams 3`.

Events that travel before they are saved were not built. They could not be delivered until word of both flushes had taken the same hops.

## The idle cluster

With 1,000 events and 300 changes a second, nine brokers took 1.4 to 1.6 cores, in 13,000 turns and as many packets. Sockets and TLS were 33%, sleeping and waking 16%, streams and relays 11%, and flushes 6%.
The edge, its groups and the directory were 21%, mostly in finding that they had nothing to do. So [turns that leave them out](../experiments/half-turns.patch) could save a tenth at most.
One core would need fewer packets, and a change's fence has to reach both holders of every stream.
