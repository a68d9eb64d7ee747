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
