# Policies that must hold still in an overload

**Decision.** Nothing that takes seconds to carry out is decided on one sample. A parent that is short of time serves events before summary updates, and lets a child fall
far behind before it skips it. A large site's relays take no new sessions.

## The problem

`telemetry` and `logs` on six brokers fell seconds behind, and Tidewater on 80 brokers of one machine had a p99 of either a few hundred ms or over 6 s
([summary-precision.md](summary-precision.md)). The brokers' counters showed three loops of positive feedback.

| What was seen | Why | Now |
|---|---|---|
| On six brokers, every edge **stopped** flooding in mid-run | An edge that is behind finishes few changes. One such sample looked like a load without churn, so it built a summary of 333,000 filters at its relays | Three seconds of samples must agree, and nothing is built while fences are late |
| On 80, edges began to flood, and streams moved | A burst is a fifth of a second's load, and a late parent makes the feed look small. Each move sent a new relay 580,000 entries | The same agreement, unless flooding adds little. A relay sheds after two samples. Where brokers outnumber cores, it must need a whole core |
| Children were skipped, and replayed their gaps | 8 MiB of backlog is 25 ms of `telemetry` in a burst, and a replay costs more than the events did | Up to 16 times as much, within a 32nd of `memory_limit` |

*Wrong guess:* that the policies took a starved machine's wall time for their own cost. They use the thread's processor time. It was the counts that overload distorted.

With only the agreement, `logs` had a p99 of 164 ms, and `telemetry` 2,753 with 24 skips. With the longer backlog, and other work on rounds and sockets, `telemetry` had 434.
Of the first nine runs of 80 brokers with unmerged summaries on a quiet machine after the first change, none collapsed.

## What limits 80 brokers

Calm seconds have a p99 of 40 to 70 ms, and the rest is the burst. The nine relays are half busy at the mean rate. From sampled stacks, 37% of that is summary updates,
31% matching and encoding, and 24% sockets. Every relay of a site repeats the updates, so more lanes hardly help.

| 32 quiet cores, 8 s, one figure for each run | p99 | Brokers' cores |
|---|---|--:|
| With the agreement alone | 246, 352*, 197* | 18.2-19.1 |
| The same with data in memory | 147 | 18.3 |
| Six lanes | 172, 311 | 19.3, 19.8 |
| No sessions on relays | 193* | 19.7 |
| That without warm backups | 184 | 19.4 |
| That with warm backups, and `linger` 400 µs | 135 | 16.5 |
| Edges with boxes; and with six lanes | Unfinished*; 1,507* | |

A star marks a group of runs from which the host withheld about two cores. The last row lost more, and shows nothing.

**Events first.** A parent indexed up to 64 KiB of entries in a turn, which was all that arrived even in a burst. While it is selecting events, that is now 4 KiB. Turns follow at once while
entries wait, so this is a priority that needs no clock and wastes no time. On a shared machine, in turn, p99 was 295 and 201 before and 131 and 156 after. That step also had the two rules on shedding and the
rotation below, and no stream moved on either side.

The price is paid by changes. On a busier machine their p99 rose from about 450 ms to between 700 and 3,080, and one run did not finish in time. Twice the budget made no difference. So the priority now ends
when entries have waited for two heartbeats. Three runs with one heartbeat had p99s of 475 to 3,342, but the machine was by then so busy that brokers failed over in two of them.

**No sessions on relays** took them from 0.52 to 0.46 of a core. A third had been expected, but a relay's turns were paid for already. At first all three relays chose the same
least busy brokers, so each now goes round from a place of its own.

| Considered | Why not |
|---|---|
| A coarser grid, for fewer updates | By the measured prices, the unwanted events cost as much as the updates save |
| Indexing only entries whose keys occur in the relay's streams | About a tenth of a relay, by estimate, for a second kind of entry |

## Bounding an edge's summary

A relay held every edge's unmerged summary whatever its size, at about 650 bytes for an entry of Tidewater. An edge now estimates that, and merges into bounded boxes when it is over
its share of `memory_limit`. Flooding would have been simpler, and ruinous with 27 siblings.

*Wrong guess:* that the children could share half of the limit. On 80 brokers that was 30,000 entries each, just above what they had. A burst's pending changes took 17 edges over it at once, and
changes waited 6 s. The share is now one part in four more than the siblings.

## Summaries of arithmetic

An expression is a dimension like any other, so nothing had to be built. `summary_bench random unmerged` on fresh seeds, with 27 edges. No event was missed, and seed 48 ran out of time in the index.

| Seed | 41 | 42 | 43 | 44 | 45 | 46 | 47 | 49 | 50 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Pulled by an edge for each one wanted | 1.12 | 1.19 | 1.16 | 1.13 | 1.06 | 1.08 | 1.11 | 1.32 | 1.05 |
| Its updates for each change | 0.96 | 0.82 | 1.56 | 0.75 | 0.87 | 0.98 | 0.63 | 0.73 | 0.77 |
| Updates between sites, if the relay does not flood | 0.03 | 0.39 | 0.12 | 0.36 | 0.00 | 0.23 | 0.04 | 0.02 | 0.16 |

Wherever the last is over 0.1, the boxes pull the whole feed, so a real relay floods and sends none. Seed 43 has 1.8 terms in a filter. A change there costs one edge by itself 2.8 µs.

## Not solved

[A later entry](even-lanes.md) found the cause of the collapses.

Tidewater on 80 brokers still misses 25 ms by far. In most runs one or two relays are busier than the others by two thirds, apparently because their index has made a new plan and moves two entries for each update.

With the index's moves slowed and all of the above, these were the p99s on 32 quiet cores. The cores that the host withheld are in brackets, and nothing was wrong in any run.

| Load | p99 |
|---|---|
| `telemetry` | 172 (0.2), 213 (2.3) |
| `logs` | 197 (3.1) |
| 80 brokers | 152 (0.5), 156 (0.6), **4,719** (2.0) |
| The same with `linger` 400 µs, on 16.5 cores in place of 19.5 | 119 (1) |

So 80 brokers can still collapse on a disturbed host. That run's counters were not kept, and its cause is not known. A longer `linger` has now won twice on a quiet machine, and is the next thing to adopt.

## A bound within one batch

`MatchBypass` acts after a batch, and a relay's replays did not ask it at all. With 5,000 summary entries that each need a check, one chunk took about 100 ms, and 2.5 s under
ThreadSanitizer. There the broker was taken for dead, its clients reconnected, and the replay began again, for 13 minutes until it was stopped.
A run of the matcher now has 5 ms and 20 µs for each event. After that its remaining events go to every child. That alone was not enough: a turn matches several chunks,
so a replay now begins the bypass and honours it. And one event with a string of 64 KB was searched once for each of 2,000 entries, so a parent now takes such a search to succeed.
With 300 entries, just under that bound, the same loop came back. So a parent no longer checks a child's entries once one has matched, and a replay's budget counts time as well as bytes.
