# Against ActiveMQ and NATS

**Status: a record of measurements at commits `29d695f` and `147205c`.** It compares the events carried for each broker core
with those of ActiveMQ and NATS.

The question is how many events a second each carries for each broker core, with 25,000 subscriptions on 375
subscribers. The targets were 5,000 times ActiveMQ and 20 times NATS. **The first is missed. The second is met.**

## Results

At 147205c, on a 32-thread EPYC VM with no other work (`bench/results/rivals/quiet-machine.txt`). The three ran side by
side, not in turns, and were stopped after 115 s, which left ActiveMQ two runs. Nothing was wrong in any trial.

| Worst run | Offered | Carried | Broker cores | Events/s for each core | The other runs | Weir's worst against their worst, and best |
|---|---|---|---|---|---|---|
| ActiveMQ | 760 | 228 | 0.81 | **282** | 465 | 2,990x, 1,813x: **missed** |
| NATS | 30,000 | 13,800 | 0.69 | **20,100** | 23,000, 24,500 | 42x, 34x: met |
| Weir, 2 brokers | 2,700,000 | 1,514,000 | 1.80 | **843,000** | 865,000, 889,000 | |

Offered 1.8M events a second, Weir kept up, with a longest delay of 170 ms. ActiveMQ was offered two to three times what
it carried, which may cost it something; against its best run of all, the 560 below, the ratio is 1,500. Three brokers
and the other layouts were not run again: every figure from here on is from the earlier comparison.

## The earlier comparison

`bench/rivals/run TRACE`; every trial is in `bench/results/rivals/comparison.jsonl`. One 32-core Xeon VM, loopback,
clients on the same machine, **a load average of 65 to 95 from other work**. Each trial had priority for the processor
while it was measured, but not for memory or disk. Weir is commit 29d695f. Three runs each, in turns, on one trace.

| Worst run | Offered | Carried | Broker cores | Events/s for each core | The other two runs |
|---|---|---|---|---|---|
| ActiveMQ 5.17.2 | 507 | 162 | 0.89 | **181** | 190, 560 |
| NATS 2.9.10 | 30,000 | 10,900 | 0.80 | **13,600** | 15,500, 16,000 |
| Weir, 2 brokers | 1,200,000 | 526,000 | 1.69 | **311,000** | 332,000, 358,000 |
| Weir, 3 brokers | 1,800,000 | 722,000 | 2.29 | **316,000** | 318,000, 349,000 |

| Weir's worst run, on 2 brokers (and 3) | Target | Against their worst | Against their best | |
|---|---|---|---|---|
| ActiveMQ | 5,000x | 1,717x (1,745x) | 555x (564x) | **missed** |
| NATS | 20x | 22.9x (23.2x) | 19.5x (19.8x) | at the line |

No trial in the comparison had a missing, repeated or unwanted delivery. In the search before the turns, under a little
less load, NATS did 20,300 for each core and Weir 474,000 to 540,000, which is a like ratio. There, three brokers kept
up with 1.2M events a second on 2.1 cores, with a p99 of 106 ms.

**Why the first is missed.** The target came from an early figure of 82 events a second for ActiveMQ, and so asked for
410,000 for each core. Warmed up and stripped down, ActiveMQ does two to seven times that figure, and in its best run it
was not even saturated. Its spread is probably because every event walks all 25,000 selectors, so that it depends on how
much cache the neighbours leave. Five thousand times 181 would be 1.1 µs an event for both of Weir's brokers together,
and they take 3.2. In a profile at 500,000 events a second, of a slightly earlier commit, 51% of their time was in the
kernel (sockets, the journal's pages, waking), 18% in the index, and 8% in copying. A free index would not close the gap.

## Method

**Sustains** means the rate at which a system gets events through, every delivery right, when offered more than it can
take: five seconds of events, open loop, over five seconds plus the longest delay. The offer rises by half until less
than 80% of it is carried. So this is throughput with seconds of backlog, for all three, and says nothing of latency.
CPU is user and system time from `/proc` over the same span. Weir's is that of all its brokers, etcd and `weir up`.

The trace is Tidewater with 375 subscribers, 25,000 subscriptions, 1,875 changes for every 500,000 events (one
broker's share), its 20 recorders, and no bursts. It is slowed or hastened to each rate, so the slower systems see only
its beginning. An event has 1.3 deliveries. Every subscriber and each of the 48 publishers has its own connection.

| | Broker | Client | Checked by |
|---|---|---|---|
| ActiveMQ | One topic with selectors. No persistence, JMX, advisories, statistics or audit. A 2 GB heap in huge pages, and the JVM told it has one core | JMS over OpenWire, typed properties, asynchronous sends, `DUPS_OK`. The trace is played once unmeasured, for the compiler. At most 0.25 cores | SQLite, running each selector as a `WHERE` clause |
| NATS | Core NATS, a subject for each symbol, `GOMAXPROCS=1`, `GOGC=400` | Our own, sending every 10 ms. A subscriber subscribes once to a symbol, however many of its filters name it, or else to `*` alone. 0.4 cores on 6 threads | The same |
| Weir | `weir up --sites 1`, all defaults: two copies, flushed to disk before the acknowledgement | `weir bench`, sending every 10 ms, changes included. 1.5 to 2.4 cores on 4 threads, with p99 lateness under 30 ms | `--check-all` |

## What was tried

Raw figures are in `tuning.jsonl`, mostly single trials under the first definition below.

- **Sustained as a p99 under 250 ms** came first. On one core NATS missed that even at 12,800 events a second with the
  core full, so the search would have run it down to a rate that flattered Weir. It was dropped for saturation.
- **NATS on all cores** kept a low latency, but did 1,400 to 2,400 events a second for each of 11 to 17 cores. One core
  is six times or more kinder to it. Turning its subject cache off made no difference that could be seen.
- **Pinning** a rival to a core let other work take half of that core.
- One early trial of ActiveMQ showed 197 duplicates. The rehearsal had no barrier at its end then, so its stragglers
  could be counted. None has appeared since there is one.

## Whom the comparison favours

**The rivals** keep nothing on disk, have no second copy, acknowledge nothing to publishers, and take no changes while
events flow. Weir does all four. NATS's filtering is done by its clients, whose CPU is not counted, and it sends them
about 80 messages for each one wanted. The recorders make every event wanted, so Weir can drop none early.

**Weir** is on the workload it was designed for, and the rivals are laid out in the obvious way and not the best one.
Users who reshape their application get far more from both:

| Events/s for each broker core | | Weir's worst run against it |
|---|---|---|
| ActiveMQ with a topic for each symbol, and selectors for the rest (`activemq-by-symbol`) | 4,000 to 7,100, in single trials at rising rates | 44x the best |
| NATS with one connection for each firm of 75 subscribers (`nats-firm`) | 552,000 to 1,163,000 | |
| Weir with the same five connections (`weir-2-firm`) | 366,000 to 493,000 | **0.3x to 0.7x** |

In that last layout (`by-firm.jsonl`) NATS just copies the whole feed to five processes, which do all the matching on
2.2 to 2.5 cores and may well be the limit. For each broker core it beats Weir. The cost moves to the clients and the
network, and grows with every firm that is added.
