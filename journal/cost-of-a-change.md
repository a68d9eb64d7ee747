# The cost of a change, on all threads

**Status: stands.**

## Where it went

Tidewater on nine brokers with TLS, at 5a48eec9: µs for each change, from `perf` over 6 s, with functions sorted by name. It is one run.

| | On the loops | On workers |
|---|--:|--:|
| The pipeline, quotas and checkpoints, routine ones included | 3.3 | 0.1 |
| Keeping the filter for the summary, which floods | 0.7 | |
| Keys and forms | 0.3 | 0.4 |
| Parsing, at the edge and again at the warm backup | 0.3 | 1.1 |
| Session tables, both copies | 0.3 | 0.9 |
| Index updates: about 3 at the edge and 2 at the warm backup | 0.1 | 4.9 |
| The rest of the warm backup | 0.2 | 0.6 |
| Allocation, by estimate | 1 | 0.5 |
| **In all** | **6.2** | **8.5** |

Relays never parse. On two brokers, index updates took 13 µs on `adverts`, 6 on `listings` and 4 to 5 on `logs` and `telemetry`, and both parses 1.8 to 3.7.
[Packets](pace-of-changes.md) cost about as much as all of the table.

## The loop

These were made together, and took the loop's part from 6.2 µs to 4.3 (one run each, on a shared machine). **The aim of 1 µs was missed.** The figures are those of the functions concerned.

| Step | Before | After |
|---|--:|--:|
| The summary's place for a filter is prefetched, and the filter's count of references lies at its start | 0.72 | 0.40 |
| Old filters are freed by the thread that compiles new ones, so the allocator's cache reuses them (allocation on workers) | 0.61 | 0.41 |
| Confirmations are gathered, so that the misses of many connections overlap | 0.50 | 0.24 |
| Workers get a copy of the selectors and an array for results, and never touch a change (keys and forms, on all threads) | 0.62 | 0.26 |
| A session's versions are in a table that can be prefetched, and each step prefetches for some changes while it works on others | Not apart | |

**The wrong guess was that prefetching would hide the rest.** What is left is spread over fifty functions, and their hottest instructions are the prefetches themselves. A change still
touches about 50 cold lines in four visits, nearly each on another page. Less needs fewer visits, and the protocol has four.

## Compiling

The general compiler built its terms from strings and vectors. It now builds them from views, in a block on the stack. The output is the same, byte for byte, on 22 loads and 200,000 random selectors.

| ns for a selector, with its keys; best of five, on a busy machine | Before | After |
|---|--:|--:|
| Tidewater, which has a fast path | 340 | 337 |
| `telemetry` | 1,177 | 944 |
| `logs` | 1,477 | 1,190 |
| 14 random loads | 341 to 3,257 | 315 to 2,796 |

That is a sixth, where a third was expected. The lexer now takes a fifth of the time, and no other function of the general path over 4%.

## A second account, at the rate of a burst

Two brokers with a third of the filters, 100,000 changes a second and few events, on four cores of a busy machine. The figures are µs for each change, from `perf`, one run each. Runs of one build differ by a tenth.
Among 500,000 events a second the same work costs up to 1.6 times as much.

| Tidewater | d5a52d1c | After the steps below, and others' work on rounds |
|---|--:|--:|
| Loop: intake, admission and quotas | 0.72 | 0.79 |
| Loop: opening, checkpoints, logging and answering | 0.79 | 0.84 |
| Loop: versions and the summary | 0.54 | 0.50 |
| Workers: compiling, at both copies | 0.82 | 0.92 |
| Workers: session tables | 0.70 | 0.60 |
| Workers: the warm backup's notes | 0.46 | 0.54 |
| Workers: both indexes | 3.05 | 3.15 |

**The aim was to halve this, and it did not fall at all.** The right column is from a busier hour, so only the pairs below show what each step gains. Packets cost about as much again.
The indexes take 8 µs on `adverts`, and 15 and 39 on the random loads 760001 and 760004, whose filters have many terms. What did help was to [move the work out of bursts](events-first.md), and to have
[the warm backup give way](deferred-backup-index.md#when-the-broker-is-behind).

| Step | Before | After |
|---|--:|--:|
| A filter's form and keys are hashed in one pass, unsorted (`compile_bench`: Tidewater; `adverts`) | 0.37; 1.29 | 0.32; 0.90 |
| The session table prefetches all that a note touches, and remembers the last session | 0.70 | 0.56 |
| A version's record is one line, in place of two in different arrays | 0.31 | 0.32 |
| Prefetches go in groups of 32, on the loop (two alternating pairs) | 2.35, 2.37 | 2.13, 2.33 |
| The same for index updates, with flat handles and fewer readings of the clock | 3.70, 3.69 | 3.15, 3.26 |

**A prefetch is not free when the TLB is cold,** as it is after every sleep. A probe visited 256 random lines, with 22 ns of work for each:

| ns for each line | No prefetch | One in each iteration, 8 ahead | In groups of 8 | In groups of 32 | The same, to L2 only |
|---|--:|--:|--:|--:|--:|
| Of 24 MB | 132 | 70 | 51 | 37 | 170 |
| Of 512 MB | 351 | 200 | 70 | 60 | 168 |

So each page that a change touches costs 15 to 40 ns however it is fetched, and the loop touches about thirty. Only fewer visits would halve that.

## Work for each session, which had passed for the cost of changes

- **Reviews.** Retention visited all of a group's records in one turn every second, and the warm backup twice a second. By a profile of three brokers with 30,000 sessions, those took about 14 and 12 ms of each loop's second, in a few long turns. Both now go in slices of 128 records.
- **Checkpoints.** One followed every 4 KiB for each of a connection's sessions, and had an item for each. On `adverts` that is by arithmetic a million items a second, each logged and applied at two or three copies. Those checkpoints are for slow readers, so a client that confirms promptly now gets an eighth as many.

Neither was measured by itself.
