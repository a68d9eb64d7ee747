# Where the processor time goes

**Status: a record of measurements, from the baseline to commit `ce7a4d5`.** It shows where the brokers' processor time went,
and what reduced it.

## The problem

The baseline was correct at full load and seconds behind. Profiles were taken with `perf` under load. Figures marked *busy*
come from a machine that had much other work, and show only the size of an effect. Those of quiet runs are in
`bench/results/one-machine.tsv` and `bench/results/tradeoffs/pace-and-cubic.tsv`, except for the two exploratory rounds
quoted with their commits, whose raw output was not kept.

## What was found, in order

| Finding | Change | Effect |
|---|---|---|
| Summary sweeps were 15% of all broker time: every edge and relay visited all its members every 3 s | Sweep when the share of unwanted events has grown, and otherwise in proportion to size (`Narrowing`) | 3 to 4% (busy) |
| A batch at an edge holds three or four events, so cache misses could not overlap | Gather a turn's events and match sixteen together | 1,229 to 695 ns an event in the index alone |
| A session group's snapshot stopped the loop for 50 to 130 ms | Write it a few sessions at a time, with the entries that arrive meanwhile in between | Those stalls are gone |
| Checkpointing 3,333 sessions at once, through trees | Flat tables, and one connection at a time | With the next, p50 26 to 8 ms at half rate (busy) |
| On these virtual machines a cache miss is very dear | jemalloc with huge pages | An index change 4.2 to 2.6 µs; more memory, and rare operations of 8 ms |
| 38,000 writes a second took half of each of 9 brokers' cores | Rest 50 µs for each client written to; turns of 1 ms | 20,000 writes (busy). See `last-hop.md` |
| The first second of every run had a 50 to 120 ms spike | Edges were moving back to their rightful relays. Move at once while the summary is empty | Worst second 51-66 to 6 ms at a tenth of the load, with the rest |
| The system's default congestion control was BBR, which paces bursts | Ask for cubic on each socket | p99 59-86 to 36-56 ms at 80 brokers and half rate, in all three pairs. One pair at 9 brokers went the other way, 65 to 90 |

## The second round

At 3b9d93e a 100 ms burst at three times the rate left a backlog of hundreds of milliseconds. Every cost had to fall by about
half, and no one change could do that. In cores, at full load on 80 brokers, from profiles of a busy machine:

| | Before | After | How |
|---|--:|--:|---|
| Brokers' sockets | 6.3 | 4.3 | [Beats](beats.md), half the lanes, [abridged events](event-encoding.md) |
| Flushes | 3.4 | 1.6 | [Direct writes from the loop](disk.md) |
| Changes | 3.6 | 2.2 | [Batches, a lazy registry, rarer sweeps](changes.md) |
| Matching | 2.0 | 1.3 | [Floats, in groups of 128](index.md) |
| The generator and the client library | 5.6 | 4.5 | [Checks put off until after a burst](load-generator.md) |

The rest came from what a broker does [during a burst](bursts.md), and from [not stalling on new memory](memory.md).

## What is left

`bench/load/profile` on a quiet machine, 80 brokers at ce7a4d5: user code 8.3 cores (searching the index 1.0, dispatch 0.8,
copying 0.4, nothing else above 0.3), `sendto` 3.8, `recvfrom` 1.3, flushes 1.0, sleeping and waking 0.8. With 9 brokers: user
2.9, `sendto` 1.3, `recvfrom` 0.4.

## Wrong guesses

- **That slower ticks would rescue 80 brokers on one machine.** Turns of 3 ms, with fences and flushes at 8 and 6, saved
  2.6 of 21.3 cores and left p99 at 410 ms instead of 467 (3b9d93e). The work that cannot be batched fills the machine.
- **That brokers should slow down when they are woken late**, leaving the processors to relays. It added a millisecond to
  the median and nothing to the tail: p99 59-86 ms with it, 53-61 without. `experiments/slower-when-woken-late.patch`.
  Once the other costs had fallen, [it was right after all](bursts.md).
- **That cubic was worse.** Two noisy pairs said so, and it was nearly thrown away.
- **That a workload with many optional attributes was slow because its 256 shapes of event overran a cache of 16.** The
  cache now grows, and the profile hardly moved. The time is in walking several trees under each key.
- **That the kernel's share was bytes.** On real machines twice the lanes halved each relay's bytes and made p99 worse: it
  is packets.

## Overload

Nothing was lost in any overloaded run, but recovery is slow. A 30-minute run on a machine with twice as much work as
processors (`bench/results/load/soak-starved.jsonl`) fell minutes behind, and three recorders lagged past the session limit
and were ended, as documented. A broker that falls behind reads the logs, which costs more than the live path did.
