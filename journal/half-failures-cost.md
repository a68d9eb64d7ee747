# What the defences against half failures and hostile firms cost

**Status: a record of measurements, starting from commit `ec4b7d1`.** It shows what the defences against partial failures and
hostile tenants cost at full load.

The aim was that a full load on 9 brokers should be no slower than before them, at `ec4b7d1`. **That aim has not been met.** The brokers
still use about 3% more processor time, and the slowest changes of filter take up to 30 ms longer. The delivery latencies cannot be told apart.

Each pair of rows is one sitting on a machine of its own: five runs of 30 s for each commit, taken alternately, without TLS, with nothing
wrong in any (`bench/results/half-failures-cost.tsv`). Compare only within a pair. The figures are medians and ranges, and times are in ms.

| | p50 | p99 | Worst second | Change p99 | Broker cores |
|---|---|---|---|---|---|
| `ec4b7d1` | 8.7 | 15.9 (15.4 to 17.9) | 21.0 (17.4 to 96.3) | 127 (109 to 143) | 6.25 (5.96 to 6.47) |
| `b0f65ee`, with the defences | 8.7 | 16.9 (16.1 to 17.9) | 22.0 (19.5 to 36.9) | 139 (135 to 152) | 6.59 (6.35 to 6.72) |
| `ec4b7d1` | 8.7 | 15.6 (15.4 to 20.5) | 20.0 (17.9 to 55.3) | 123 (109 to 135) | 5.97 (5.92 to 6.39) |
| `d241ac1`, names and shapes numbered | 8.7 | 16.9 (15.9 to 17.9) | 22.0 (17.9 to 26.6) | 143 (135 to 152) | 6.39 (6.26 to 6.77) |
| `ec4b7d1` | 8.7 | 16.4 (16.1 to 16.9) | 25.1 (19.5 to 30.2) | 119 (115 to 131) | 6.17 (6.08 to 6.32) |
| **`999e69f`, fewer cache misses and slow copies** | 8.7 | 17.4 (15.9 to 20.0) | 22.0 (20.0 to 38.9) | 135 (125 to 143) | 6.32 (6.18 to 6.56) |
| `ec4b7d1`, on a busy host | 8.96 | 22.5 (15.4 to 109) | 29.7 (18.4 to 209) | 125 (113 to 311) | 5.96 (5.83 to 6.43) |
| `999e69f` with link-time optimisation | 8.96 | 20.5 (16.1 to 33.8) | 42.0 (20.0 to 69.6) | 143 (123 to 156) | 6.25 (6.19 to 6.30) |
| `25d8582`, all the defences, on a busy host | 10.5 | 27.1 (23.6 to 39.9) | 48.1 (37.9 to 69.6) | 176 (168 to 193) | 7.2 (6.44 to 7.42) |
| `d0ee644`, after the [rewrite](names.md) and [Protobuf](formats.md) | 9.98 | 22.5 (20.5 to 49.2) | 56.3 (41 to 77.8) | 168 (156 to 201) | 7.09 (6.44 to 7.34) |
| `ec4b7d1` | 9.22 | 18.9 (15.1 to 24.6) | 23 (17.9 to 31.2) | 143 (106 to 160) | 6.33 (5.67 to 6.54) |
| **`0b0e6fc`, with all of that** | 9.47 | 18.4 (15.4 to 30.7) | 25.6 (19.5 to 47.1) | 143 (109 to 172) | 6.37 (5.9 to 6.7) |

In the last sitting the host grew busier and quieter again, so the medians hide a difference that the pairs show: the new code used 2.4, 2.8,
-3.6, 4.1 and 7.6% more processor time than the run before it. No secure cluster has been measured at full load.

## Where the time goes

Profiles show no single cause. The excess is spread over the writing of deliveries, the index of a log's entries, [the pricing of
filters](filter-costs.md), the scan of sessions for retention, and small checks in every turn. These things were tried:

| Option | Outcome |
|---|---|
| Give equal names and shapes equal numbers, in place of comparing their bytes at each delivery, to keep [one firm's frames independent of another's](tenants.md) | Kept. The guess was that it would save 3%, but the second sitting shows no gain. At first relays kept the table of names too, which they do not need. Since `f2fc6e7` only edges do, which was not measured alone |
| Copy bytes in blocks. With GCC 12, `std::ranges::copy` from a `string_view` and `std::swap` of a `char` array go a byte at a time | Kept. That was 1.2% of the samples in a profile at 0.3 of the full load on an overloaded machine. The old code had this cost too |
| Spare cache misses: a session's overflow flag, a replica's search for its placement, and changes that have waited | Kept. With the two above, the excess was 2.4% in the third sitting, against 5.4% and 7.0% in the first two |
| Link-time optimisation of the broker's libraries (`experiments/link-time-optimisation.patch`) | Lost. The excess was 4.9% in a noisy sitting, so no gain could be seen, and it [gave little before](bursts.md#wrong-guesses) |
| Hash tables for a stream's publishers, and a cheaper scan for retention | Not tried, since neither was among the leading functions of that last profile |

The table of names and shapes cannot show one firm anything of another. Its numbers never leave the broker, and it is emptied only
between frames, so whether a frame repeats a name depends on that frame's events alone. It is emptied once it exceeds 256 KiB, so it holds at most that
much and the strings of one turn's events.

## Why changes are slower

It is not the taking of turns between firms, which does nothing in a cluster without security. The likely cause is the extra processor time:
in a burst a strained broker [puts changes off](bursts.md), and a broker with more to do stays strained for longer. Over the 15 runs of each
side in the first three sittings, change p99 rises with the cores used, by 40 ms a core for the old code and 34 for the new (correlations of 0.73
and 0.78). The mean difference of 0.27 cores would so account for about 10 of the 15 ms. The rest is unexplained.

## The simulator

| Commit | Fresh seeds | Failed | What failed |
|---|---|---|---|
| `7a7927e` | 1,000,001 to 1,100,000 | 8 | Stalls, and alarms that the checks took for false |
| `34d1b75` | 2,000,001 to 2,200,000 | 16 | One loss of acknowledged work, two sessions ended unjustly, and 13 stalls or logs left untrimmed |
| `ceb33be` | 3,000,001 to 3,100,000 | 1 | [Seed 3043314](simulated-stalls.md): a broker with a failing disk stayed a backup, while publishes were refused for lack of room |

[The list of bugs](bugs-found-by-simulation.md) says which have been mended since. No run of that size has passed yet.
