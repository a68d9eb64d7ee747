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
