# Delivering in rounds, on a pool of workers

**Status: partly replaced** by [rounds-to-completion.md](rounds-to-completion.md).

**Problem.** One thread matched, grouped and encoded every delivery, beside everything else that a broker does. Tidewater on three brokers fell
over 10 s behind while it used 3 cores of 32, and heavy loads did so on any number. A quarter of the filters is not four times cheaper to match, so
more brokers repeat that work and do not divide it. Dispatch itself took 1.67 cores with tenants, where 0.7 was computed.

Unless a figure says *quiet*, it is from a machine that was compiling at the same time. There only costs mean anything, and those to about 20%.

## Who owns what

| Option | Verdict |
|---|---|
| Edge shards by session, each a thread with its own index | Imitated with processes. It repeats the matching: `logs` and `telemetry` stayed 4 to 6 s behind |
| Workers by stream, each with a copy of the index | Imitated: 14 to 150 ms. Every change is applied N times, and one hot stream is still one thread. Not built |
| Matchers behind a loop that still dispatches | Imitated: the loop stayed 67 to 93% busy |
| Slices of events, each of which also encodes | The first plan. Dropped on paper, for the three reasons below |
| **Slices of events, and then shards of connections** | Built |

If each slice encodes, the loop joins a piece for each connection *and slice*. A slice cannot know that an earlier one has begun to hold a session's
events, so the loop would have to encode for every session with an open change, which is 5 to 15% of them. And frames would be cut where the slices
are, which depends on how many events other tenants wanted. The second stage removes all three. A unit test shows that a client gets the very same
bytes from 12 slices as from one.

The second stage counting-sorts the round's matches by connection. That replaced three things: a linked list of matches threaded through the sessions, a
partition and sort of each event's recipients to hide the index's order, and scattered writes to sockets' buffers. Now only one event's recipients
on one connection are sorted, and there is seldom more than one. Each connection is written from start to end, so no buffer needs prefetching.
Neither stage writes to a session or a connection.

## The barrier

The loop does not wait for a round. So what the workers read is frozen (`FilterTable::freeze`), and the edge's offsets and fences are those of the
last round and not of the last batch (`LiveOffsets`). Both are asserted, and the simulator runs parts up to 10 ms late in four seeds of five.
`tests/model/rounds.pml` has the rules, and five shortcuts that break them. It was written after the code, and found nothing.

Sessions end from a dozen places, some of them callbacks of logs. Deferring each would have been a dozen rules. Instead the one hook that they all
pass waits for the round and writes its frames.

A filter that hangs on a worker would leave the loop sending heartbeats for an edge that delivers nothing. So the loop waits for any part that has run for
a quarter to a half of `heartbeat_timeout`, and the crash reporter has a timer and a marker for each thread.

## What each step gained

| Step | Measured by | Before | After |
|---|---|--:|--:|
| Two stages, in place of the old dispatch | ns a delivery, without matching; 1.8 million a second, with TLS, one run each | 87 | 66 |
| The encoder's tables belong to the worker and not the shard; no zeroing of the sorted list | The same | 66 | 70 |
| What a round reads of a session is in a cache line that changes do not write | The same | 70 | 62 |
| Rounds, together with compiling and indexing on workers | p99 of Tidewater on three brokers, *quiet*, three runs | 4,850-6,029 | 86-125 |
| The same | p99 on nine, *quiet* | 80-96 | 70-131 |
| An event's shape is compared with the connection's last, where all shapes had been interned in hash tables | Cores that the tables took on `listings`, whose events have many shapes, of the workers' 7.5 | 1.7 | The tables are gone; encoding is 0.4 in all |
| Three slices for each thread, in place of one | Share of time that workers ran, on `adverts` beyond capacity, one run each | 33% | 42% |
| Retention reviews its groups in different turns | Processor time of the longest regular turn, on nine and on three brokers | 5, 10 ms | About a quarter, by arithmetic |
| Up to 16 rounds may wait, and housekeeping waits for the round | Share of a burst for which the loop was blocked, on three brokers | 25-30% | Not measured |
| The loop wakes one worker, and workers wake the rest | Share of the loop that went on waking them, on nine brokers | 6% | Not measured alone |

The second and third rows are within the noise of each other. The review was found by logging each turn that took over 2.5 ms of processor time, and
looking up the samples of `perf` in those (`experiments/long-turns.patch`). It was nearly every long turn, and came at the same moment in every broker.

## Wrong guesses

- **That threads would make nine brokers quicker.** Their loops were not short of time for matching. The machine was short of cores: in a threefold
  burst, brokers and generator want more than 32. A wake-up costs the waker 11 µs and the woken about as much, and there were 21,000 a second.
- **That dispatch would fall to 25 ns.** It is a third each for reading versions and sessions, sorting, and encoding, and all three wait for memory
  that another core wrote. Fetching versions and sessions at a fixed distance, the matches ahead of the sort, and the output for writing gained
  nothing: 75 and 67 ns without, 82 and 73 with (`experiments/round-prefetching.patch`).
- **That interning shapes was cheap.** It was for Tidewater, which has one. Only a profile of another load showed it.
- **That an equal share of a round's bytes for each shard was fair.** With small buffers a lone replaying session overflowed its shard's share in
  every attempt, and never caught up. The simulator showed it in 19 seeds of 100. A shard now gets the larger of an equal and a proportional share,
  and a replay ends at the first slice that has used up its bytes.

## Not built

A table of 12 bytes for each version and 8 for each session would spare perhaps 20 ns a delivery, which is 2% of the brokers' time. Every change
would then write two places on the loop, and the loop is the scarcer. Updates of the index cannot run beside matching, only beside encoding. They
take a third of a burst on three brokers, so they are the next limit of a round. Two copies of the index that take turns would lift it.
