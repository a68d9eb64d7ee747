# Routing on every shape, and what a change costs a relay

**Decision.** A filter's terms are one entry of an edge's summary, unless one of them is broad enough to cover many others. An entry also names the one that it
replaces, so that a relay indexes it beside that (`src/matching/summary/unmerged.h`, `src/core/flow/summary_index.h`).

## The table

One site of 27 edges under one relay, from `summary_bench SHAPE unmerged` and `summary_bench SHAPE --relay`. The named shapes have seed 61, and seeds 61 to 70 had not been seen before. No event was
missed. Counts repeat exactly. Times are one run each of a thread's processor time on a busy machine, and like runs differed by up to a third. Misses are in bold.

| Load | An edge wants | Pulled for each wanted (1.5) | Updates for a change: before | Now (1) | Between sites (0.1) | The site pulls | Matching, µs (1) | A change at a relay, µs |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Tidewater | 10% | 1.04 | 0.53 | 0.53 | 0.01 | 53% | 0.36 | 1.7 |
| gauges | 15% | 1.11 | 0.90 | 0.90 | 0.00 | 100% | 0.58 | 1.9 |
| payments | 11% | 1.00 | **1.18** | 0.91 | 0.00 | 95% | 0.75 | 2.4 |
| telemetry | 4% | 1.04 | **1.05** | 0.67 | 0.00 | 100% | **1.02** | 2.0 |
| rides | 18% | 1.15 | 0.89 | 0.89 | **0.47** | 99% | 0.93 | 2.3 |
| logs | 6% | 1.00 | 0.38 | 0.41 | 0.03 | 100% | 0.81 | 1.0 |
| listings | 21% | 1.07 | 0.75 | 0.75 | **0.24** | 99% | **1.76** | 2.2 |
| adverts | 15% | 1.02 | 0.90 | 0.90 | 0.02 | 100% | **1.66** | 5.5 |
| Seed 61 | 13% | 1.15 | 0.84 | 0.84 | **0.11** | 85% | 0.85 | 2.1 |
| Seed 62 | 27% | 1.14 | 0.74 | 0.74 | 0.07 | 100% | **1.38** | 2.3 |
| Seed 63 | 17% | 1.26 | **1.32** | 0.96 | **0.42** | 100% | **4.95** | 6.6 |
| Seed 64 | 19% | 1.12 | **1.42** | 0.61 | **0.40** | 87% | **2.14** | 3.5 |
| Seed 65 | 13% | 1.16 | **1.46** | 0.81 | **0.30** | 100% | **1.92** | 4.4 |
| Seed 66 | 13% | 1.12 | 0.82 | 0.82 | **0.35** | 53% | **1.53** | 3.0 |
| Seed 67 | 20% | 1.00 | 0.29 | 0.29 | 0.01 | 100% | 0.80 | 1.2 |
| Seed 68 | 5% | 1.11 | 0.46 | 0.46 | 0.06 | 33% | 0.78 | 1.8 |
| Seed 69 | 17% | 1.12 | **2.20** | 0.75 | 0.00 | 100% | **4.30** | 8.0 |
| Seed 70 | 4% | 1.12 | 0.86 | 0.86 | 0.06 | 100% | 0.50 | 2.2 |

- **Precision and updates at the first hop are met everywhere.** If an edge sends its changes only every 100 ms, fewer ids are used again, and updates rise by a fifth, to at most 1.14.
- **Updates between sites are missed on seven loads, if the relay keeps boxes.** On six of them the boxes pull 85% of the feed or more, so it should flood and send none. Seed 66 is a plain miss.
  Joining the terms made seeds 63 and 64 worse there, from 0.11 and 0.28. That was not explained.
- **Matching is missed on nine loads.** It is the general index with about 670,000 filters. Encoding for the children adds 0.15 to 1.4 µs.

## One entry for a filter

Every load with more than one update for a change had several terms in a filter. Such an entry now carries them as *alternatives*, with their hull as its term, so whoever ignores them only sends more.
Each pair ran side by side with `--relay`, and with every filter joined whose terms have two tests or more.

| A term for each entry → joined | Entries, thousands | A change at the edge, µs | At a relay | Matching |
|---|--:|--:|--:|--:|
| payments | 879 → 674 | 8.1 → 5.2 | 2.3 → 2.0 | 0.63 → 0.59 |
| telemetry | 1,049 → 653 | 8.0 → 3.8 | 2.3 → 1.7 | 0.94 → 0.95 |
| Seed 63 | 1,805 → 671 | 10.2 → 4.5 | 7.7 → 6.6 | 6.0 → 6.5 |
| Seed 65 | 1,207 → 672 | 7.7 → 5.4 | 6.0 → 4.1 | 1.7 → 1.7 |
| Seed 69 | 2,742 → 904 | 12.0 → 7.3 | 6.7 → 6.3 | 3.0 → 3.4 |

*Wrong guess:* that a third of the entries would be matched faster. The index has a row for each term either way.

A joined term cannot cover others. So terms stay apart if one has a single test, or two and no set, and also if each is covered already.

## Naming the entry that is replaced

A new entry takes the id of whichever was dropped longest ago, so a relay could not prefetch its place. With the name, an update of Tidewater took 2.1, 2.1 and 2.3 µs, against 2.6, 2.7 and 2.9 beside them.
Single pairs on other shapes were within the noise: a tenth better on `rides`, `telemetry` and `adverts`, a twentieth worse on `gauges`, and a fifth worse on `listings`.

## Not solved

Every relay of a site applies every update on its loop, and spreading streams does not lessen that. The next step is a relay that splits its *children* when updates are most of its work, as the second tier does
for large sites. Having edges flood whenever their fences are late was rejected unbuilt: it adds load in an overload.
