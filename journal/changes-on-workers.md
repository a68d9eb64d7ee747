# Changes of filter on workers

**Status: replaced** by [changes-in-spare-time.md](changes-in-spare-time.md), [cost-of-a-change.md](cost-of-a-change.md) and [pace-of-changes.md](pace-of-changes.md). A change's own work on the loop fell from 10-22 µs, depending on the filter, to 4-5 µs on any filter. The aim was 3.

**Decision.** Whatever depends on a filter's size runs on a worker: compiling, hashing its keys, changing the index and applying the
session table's entries. The loop keeps the bookkeeping. Nothing is put off for events, and a client batches its changes by the broker's rhythm.

## The problem

With three brokers, one loop gets 50,000 changes a second, and 150,000 in a burst. At 14 µs each the changes alone overfill it. The old
answer, `events_first`, put them off for up to 150 ms, which gave them a p99 of 200.

## Figures

Two brokers in one site on four cores, with TLS, 400,000 filters, 40,000 changes and 1,000 events a second. The figures are µs for each
change on the loops, from `perf`, with functions sorted by name. Each is one run, on a machine whose other cores were compiling (load average 70
to 95), so they are probably higher than on a quiet one. Sockets, allocation and copying are left out, since events share them.

| | Tidewater before | After | Adverts before | After | Telemetry before | After |
|---|--:|--:|--:|--:|--:|--:|
| Pipeline, quotas, checkpoints | 3.04 | 2.76 | 3.37 | 2.62 | 3.17 | 2.73 |
| Counts of keys and forms | 2.48 | 0.05 | 3.84 | 0.15 | 2.79 | 0.20 |
| Indexes (afterwards, matching on the loop) | 1.65 | 0.35 | 8.99 | 0.51 | 2.74 | 0.38 |
| Parsing | 0.71 | 0.22 | 1.66 | 0.17 | 1.90 | 0.53 |
| Session tables, both copies | 0.74 | 0.17 | 0.98 | 0.18 | 0.78 | 0.20 |
| Housekeeping over all sessions | 0.49 | 0.26 | 0.45 | 0.22 | 0.44 | 0.26 |
| Summaries (the gain is flooding's) | 0.77 | 0.35 | 2.94 | 0.41 | 2.29 | 0.45 |
| **In all** | **9.9** | **4.2** | **22.2** | **4.3** | **14.1** | **4.8** |
| On workers, waking included | | 7.6 | | 15.3 | | 8.8 |

Only the counts and the housekeeping were saved outright. The rest was moved, and costs more in all than it did: waking takes about 2 µs a
change, and the index is colder on a worker. With `threads=1` nothing is handed over.

## Each step

- **Keys are hashed once, and a modify that keeps them counts nothing.** The new version takes over the old one's record. Before, each change
  hashed its keys twice and made three chains of misses in a general hash table. `UseCounts` finds a count in one line, which is prefetched.
  Skipping the counts for tenants without quotas was rejected: it would have flattered only the benchmark.
- **The new filter is indexed while its fence travels**, and its matches are ignored until its batch opens. So opening is only a change of
  phase. A client can no longer save up indexing by withholding confirmations, and the second `LoadPacer` and its limiter were deleted.
- **Usage is counted when sessions come and go.** It was counted whenever a log had grown, which is ten times a second: about 3 ms each
  time for 7,500 sessions.
- **The session table applies its entries on a worker.** A snapshot's slices are still written on the loop, which then applies the entries too.
- **Fewer cache lines** took the pipeline from 3.3 to 2.6 µs in one pair of runs. `Change`s are pooled, the costs to log are noted on admission,
  and the line of a `Session` that workers read is no longer written by changes.
- **Opening was limited to 600 changes between two rounds.** In a burst rounds take 10 ms, in which 1,500 arrive. It is now 4,096.
- **A client's changes** lingered for 6 ms once it made over 125 a second. Now one that is made behind an unanswered one leaves with the
  next packet, which is usually a confirmation. `Linger` was not used for this, since no one interval suits both ends: by arithmetic
  0.25 ms costs Tidewater a packet for each change, and 6 ms is most of an idle cluster's target. On a quiet machine the idle p99 of a change
  was 17 ms before this step and the edge's rounds, and 7.7 after both.

## Other tenants

Three brokers with 15% of Tidewater's sessions and rates, no bursts, data in memory, and 60 firms. Single runs of 5 or 12 s, in ms.

| | Delivery p99 | Change p99 |
|---|--:|--:|
| One tenant without quotas | 10.5, 10.5 | 21.5, 21.5 |
| Each firm a tenant with the default quotas | 10.0, 10.5 | 21.0, 22.0 |
| And one subscriber in a hundred stalled | 10.2 | 21.5 |
| And `uncover` | 11.0 | 21.5 |
| And a tenant that replaces sets of 30,000 values as fast as it may | 13.6 | 26.1 |

The last adds 3 ms because one addition to the index cannot be divided, and no round starts meanwhile. The whole load also ran as 400
tenants on nine brokers, with nothing refused or wrong.

## The load generator

It took 6.6 cores at full load: the kernel 2.1, TLS 0.9, checking 0.8, decoding deliveries 0.7, making the load 0.6, the rest of the client
library 0.6, timing 0.4, and copying and allocating 0.5. No function had more than a tenth. **Half is paid for each packet,** so it follows
how often the brokers write, and the floor of 1.3 cores counted only the reading. Preparing the load beforehand removes the 0.6. Checking
after the run would remove 0.8 more, but by arithmetic needs over 500 MB for each second of load, so it was not built.

## Wrong guesses, and what is left

- **That the pipeline's own cost would fall with the rest.** It is five visits to a session and its change, a few milliseconds apart, and
  the loop's cache is cold at each. Less would need fewer steps.
- **That compiling is always worth a worker.** Waking one costs the loop 11 µs or more, which is a dozen ordinary filters. Small batches are compiled in place.
- **The index is the next limit.** It can change only between rounds of matching. A trace of a burst on three brokers showed rounds for 60 to 80% of the
  time and updates for 33%. Adverts take 7.6 µs a change there.
- **One scheduler for all budgets was not built.** Three were deleted: `events_first`, the pacer of indexing and the client's `Pace`. Those for
  matching, replays and reading remain.
