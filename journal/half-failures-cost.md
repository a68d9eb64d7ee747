# What the defences against half failures and hostile firms cost

The aim was that a full load on 9 brokers should be no slower than before them. **It is slightly slower**, and the cause has not been
found yet. These are medians and ranges of five runs of 30 s each, taken alternately, without TLS, with nothing wrong in any
(`bench/results/half-failures-cost.tsv`). Times are in ms.

| | p50 | p99 | Worst second | Change p99 | Broker cores |
|---|---|---|---|---|---|
| Before, `ec4b7d1` | 8.7 | 15.9 (15.4 to 17.9) | 21.0 (17.4 to 96.3) | 127 (109 to 143) | 6.25 (5.96 to 6.47) |
| After, `b0f65ee` | 8.7 | 16.9 (16.1 to 17.9) | 22.0 (19.5 to 36.9) | 139 (135 to 152) | 6.59 (6.35 to 6.72) |

The latencies' medians lie within the old ranges, but the brokers use about 5% more processor time, and did so in four of the five pairs.
The likely places are the new work for each delivery and each change: [bounding a turn's output and pricing filters](filter-costs.md), and
[keeping one firm's frames independent of another's](tenants.md). No profile has been taken, and no secure cluster has been measured at full load.

## The simulator

| Commit | Fresh seeds | Failed | What failed |
|---|---|---|---|
| `7a7927e` | 1,000,001 to 1,100,000 | 8 | Stalls, and alarms that the checks took for false |
| `34d1b75` | 2,000,001 to 2,200,000 | 16 | One loss of acknowledged work, two sessions ended unjustly, and 13 stalls or logs left untrimmed |
| `ceb33be` | 3,000,001 to 3,100,000 | 1 | [Seed 3043314](simulated-stalls.md): a broker with a failing disk stayed a backup, while publishes were refused for lack of room |

[The list of bugs](bugs-found-by-simulation.md) says which have been mended since. No run of that size has passed yet.
