# What closing the losses cost

**Status: a record.** It compares `692bf544` with the builds that have seals, timelines, the rules for throttling and quotas, and then the first two mends of overload.

All runs were on one quiet machine of 32 virtual cores (AMD EPYC), with TLS and default settings, for 20 s of Tidewater. The builds took turns, and each cell has the three runs in their order. No run found an error. Times are in ms.

## The losses, and `Selectors::empty()`, at 1cbe24f6

Each run drew a fresh seed.

| Load | Build | p50 | p99 | Worst second | Longest | Change p99 | Cores |
|---|---|--:|--:|--:|--:|--:|--:|
| Nine brokers | 692bf544 | 9.2, 8.4, 9.2 | 29, 26, 29 | 41, 44, 45 | 70, 83, 82 | 82, 68, 82 | 14.5, 14.4, 14.7 |
| | 1cbe24f6 | 9.2, 8.7, 9.0 | 27, 28, 37 | 37, 46, **72** | 76, 74, 103 | 72, 70, 104 | 14.1, 14.3, 15.3 |
| One killed | 692bf544 | 9.2, 8.4, 8.7 | 32, 29, 30 | 90, 98, 94 | 171, 202, 187 | 113, 131, 98 | 13.8, 13.4, 13.5 |
| | 1cbe24f6 | 9.0, 8.7, 8.7 | 32, 30, 34 | 100, 94, 147 | 182, 183, 233 | 127, 119, 139 | 13.2, 13.0, 13.4 |

*Wrong guess:* that the 72 was a regression. Its seed, 824299, had the largest fan-out, so the next comparison gave that seed to both builds.

## With slow brokers and one backlog too, at 80934283

| Load | Build | p50 | p99 | Worst second | Longest | Change p99 | Cores |
|---|---|--:|--:|--:|--:|--:|--:|
| Nine brokers | 692bf544 | 9.2, 8.7, 10.2 | 31, 32, 35 | 60, 70, 49 | 100, 111, 84 | 88, 88, 94 | 14.9, 14.8, 14.9 |
| | 80934283 | 8.4, 9.0, 8.4 | 25, 31, 25 | 34, 57, 34 | 65, 81, 76 | 63, 82, 58 | 13.8, 14.3, 13.7 |
| Three brokers | 692bf544 | 10.8, 10.5, 11.3 | 36, 34, 37 | 43, 44, 44 | 74, 87, 80 | 94, 96, 96 | 8.4, 8.1, 8.8 |
| | 80934283 | 10.8, 10.2, 10.5 | 35, 36, 36 | **47, 49, 44** | 82, 79, 75 | 90, 92, 94 | 7.9, 7.7, 7.8 |
| One killed | 692bf544 | 9.0, 8.7, 10.0 | 36, 31, 42 | 109, 117, 156 | 195, 196, 277 | 139, 127, 152 | 14.2, 13.5, 14.5 |
| | 80934283 | 8.7, 10.2, 8.7 | 32, 48, 31 | 121, 119, 117 | 239, 247, 185 | 106, 160, 125 | 13.3, 13.8, 13.6 |

The host withheld 0.6 or 0.7 cores in two runs, the third of nine brokers for the old build and the second with one killed for the new.

The fixes cost nothing that shows, except perhaps 3 ms in the worst second of three brokers. The new build takes about a core less on nine brokers, and half a core on three.
`Selectors::empty()` used to rewrite a session's selectors at every change, and a profile had put that at 0.4 cores. But no change was timed by itself, so the gain cannot be divided among them.

## The checks of that build

- All of CI passed at 80934283, in 32 minutes beside other work. None of its 1,782 end-to-end runs logged `broker_became_slow`.
- Of 160 outside reproductions of earlier bugs, 155 passed. The other five put a new client before brokers of 0.2.0, which it now refuses. `BrokersOfProtocol1` takes their place.
- With the mend of a slow broker's probation, all 40 outside attacks and faults passed, and so did both reproductions of overload, once each. Four first failed to set themselves up: two found a stale client library, and two could not start their clusters until each had its own network.
- `make demo` ran from a fresh clone, and its audit found nothing wrong.
