# What 1,000 brokers do besides their load

**Status: stands.** It follows [a-thousand-brokers.md](a-thousand-brokers.md) and [heartbeats.md](heartbeats.md).

## The problem

On one machine of 32 cores, 1,000 brokers took 9 cores while idle, and 23 under a fiftieth of Tidewater, with a p99 of 210 to 270 ms. The targets are 5 cores and 50 ms.

The profile was flat. A turn cost 90 to 160 µs whatever it did, since each process finds its caches and its TLB cold. So what counts is the number of turns, and most were for heartbeats.

## What each step gained

Each row is one run, on a machine that other work shared. Steps were measured in groups, and not each by itself.

| Build | Idle: cores | Loaded: cores | Turns a second | Flushes a second |
|---|--:|--:|--:|--:|
| Before | 9.2 | 23.0 | 201,000 | 23,800 |
| No watch of etcd is restarted every 10 s | | 21.7 | 205,000 | 24,800 |
| A broker that is on time skips every other heartbeat, however many frames it gets. Relays' empty batches go with heartbeats. Checkpoints are 780 ms apart at 0.03 cores a broker | 8.5 | 20.6 | 154,000 | 16,300 |
| One relay for each block of 40 edges, not three. Each of a broker's two groups has the other's backup as its third choice. An edge then has 5 links, not 9 | 4.6 | 12.9 | 103,000 | 15,300 |
| Low watermarks every 4 s. A turn of heartbeats skips the roles. Half as many checks of etcd. Meanwhile entries became three times as frequent | | 14.1, 16.0 | 97,000 | 15,100 |

The p99 of a calm second is then 35 to 45 ms, but a few seconds of each run have 80 to 190. In those the 99th percentile of a flush is 30 to 100 ms, and the kernel's workers for the
disk's one queue fill a core. So 24 streams now make no more entries than 12. That saved
1,200 flushes a second, but did not end the slow seconds: two quiet runs had a p99 of 102 and 131, against 92 and 94 before, and a shared one 51.

The slow seconds are the three in every twenty in which brokers write their saved marks to etcd. Every broker hears of newer writes from its peers, and flushes a record of each.
The disk's writes then rise from 30,000 a second to 65,000.

## What did not help

| Option | Result |
|---|---|
| `linger` of 125 or 60 µs | p99 168 and 125 against 92, on 18 and 20 cores, while the host withheld 3 |
| The code on huge pages (`experiments/code-on-huge-pages.patch`) | 16.3 cores against 16.0 |
| Skipping a heartbeat after any other frame | Not built. By estimate it saves a tenth of them, and lengthens the longest silence |
| Writing an idle log's saved mark later | Not built. By estimate it saves 2,000 flushes a second, but damage would pass for a torn write for longer |
| Longer heartbeats on a crowded host | Not built. Brokers on unlike hosts would disagree |

One relay for a block has a price: when it fails, no other lane's relay has its children's summaries. So it is done only in sites of over 120 brokers, where a block has at most a quarter of them.

## A change of membership

Each broker gets the value twice, from its watch and from its read. The value of 148 kB is 13.0 with zlib, 5.5 with bzip2 and 2.6 with xz. With 333 stand-ins for brokers, one
member of etcd sent 11 MiB for each change with zlib, and 2 with xz. A real drain made each send 16 to 21 MiB with zlib, and was not run again.

## Wrong guesses

- That halving the heartbeats would save much by itself. A quarter of the turns went, and a twentieth of the time.
- That the saved marks should be spread out. The attempt had a bug and changed nothing, and was removed: spread out, they would keep every broker flushing all the time.
