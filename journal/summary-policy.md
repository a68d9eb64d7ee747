# What a broker tells its upstream

**Status: partly replaced.** Only relays still merge: see [summary-precision.md](summary-precision.md). A broker sends upstream a few merged and padded ranges that cover its filters, in place of the
filters themselves. That stands, but [changes.md](changes.md) and [shapes.md](shapes.md#summaries) replaced the amount of
padding, the rate of narrowing and the size limits.

**Decision.** Merged boxes under a key chosen from the data, padded with slack, widened at once and narrowed by a paced
sweep (`src/matching/summary/merged.h`). Exact covering and flooding stay selectable as yardsticks.

`bench/summary/run.sh` makes every table here; the raw rows are `bench/results/summary-*.tsv`. It runs one site, edges
under one relay, in simulated time with a turn every millisecond, and counts the last 12 s of a 24 s Tidewater trace
(seed 1, one event in 50 sampled). Counts repeat exactly, but they are for that one seed. Times are single runs on a
32-core virtual machine whose load average was about 40, so read them as orders of magnitude. No run missed a wanted
event. Figures marked *(earlier)* come from versions that were then changed, and are not in the raw rows.

Slack, the pace of narrowing and filters with no key were revised later: see [changes.md](changes.md). The tables here
are from before that, at b3c6ef5, where their raw rows can be found. The present rows and the plot are from after it, but
for those of exact covering, which did not change and were kept.

## The problem

Covering forwards a filter only if none already sent covers it. On Tidewater almost none does, since each has its own
band, and a basket counts once for each of its symbols. So one change becomes 3.6 updates. Flooding sends none, and gives
an edge 11 times the events that it wants. The target was at most 2.5 times for at most 0.3 updates at the first hop, and
at most 0.05 updates between sites.

![Events pulled against updates, for each policy](../docs/plots/summary-policies.svg)

At 80 brokers (27 edges in the site, 25,000 filters each). An edge wants 9.1% of the feed, and the site 48.5%.

| Policy | Edge: entries | pulled / wanted | updates / change | Relay: entries | pulled / wanted | updates / change |
|---|---|---|---|---|---|---|
| Flood | 1 | 11.0 | 0 | 1 | 2.06 | 0 |
| Exact covering | 48,500 | 1.00 | 3.64 | 644,500 | 1.00 | 2.00 |
| One box a key, no slack | 8,700 | 1.89 | 0.55 | 10,200 | 1.08 | 0.015 |
| One box a key, slack of 2 widths | 8,600 | 1.95 | 0.16 | 10,200 | 1.09 | 0.006 |
| Several boxes, no slack | 20,800 | 1.20 | 1.24 | 57,900 | 1.04 | 0.132 |
| Several boxes, slack of half a width | 19,300 | 1.50 | 0.35 | 41,300 | 1.07 | 0.033 |
| Several boxes, slack of 1 width | 18,800 | 1.63 | 0.29 | 33,500 | 1.08 | 0.021 |
| **Several boxes, slack of 2 widths (default)** | **18,000** | **1.77** | **0.24** | **29,100** | **1.09** | **0.016** |
| Several boxes, slack of 4 widths | 17,100 | 1.89 | 0.22 | 27,300 | 1.09 | 0.015 |

At 9 brokers (222,000 filters an edge) the default pulls 1.23 times for 0.066 updates; exact covering needs 2.9 updates.

## End to end

The same three policies in real brokers (`bench/load/tradeoffs routing nine`; raw rows in `bench/results/tradeoffs/`).
Medians of three alternating runs on a quiet 16-core machine, the load generator included. Nothing was wrong in any run
that finished.

| Cluster and load | Policy | Delivery p50, p99 (ms) | Change p99 | Cores | Memory | Pulled / wanted | Edge updates / change | Between sites |
|---|---|---|---|---|---|---|---|---|
| 9 brokers, 0.3 of Tidewater, 6 s | **merged** | 5.1, 8.5 | 23 | 4.0 | 1.5 GB | 1.29 | 0.36 | 22 MB/s |
| | exact | 6.4, 36 | 94 | 5.9 | 3.3 GB | 1.00 | 3.08 | 38 MB/s |
| | flood | 5.0, 8.1 | 22 | 3.8 | 0.8 GB | 4.5 | 0 | 37 MB/s |
| 80 brokers, 2M filters, a quarter of the rates, 8 s | **merged** | 7.7, 35 | 100 | 19.4 | 7.9 GB | 1.71 | 1.36 | 17 MB/s |
| | exact | did not finish in 45 s, three times of three; the others take about 20 | | | | | | |
| | flood | 8.2, 37 | 109 | 19.8 | 3.5 GB | 10.5 | 0 | 32 MB/s |

Exact covering loses outright. Its updates cost more between sites than the events that it keeps off those links.

The guess that flooding would cost processor time was wrong at these rates. An edge rejects an unwanted event about as
cheaply as a relay withholds it, and loopback carries bytes for next to nothing. On one machine flooding ties on latency
and cores, takes half the memory and loads filters three times as fast. What summaries buy is network: a sixth of the events
into each edge at 80 brokers, and 54 to 58% of the bytes between sites. Under flooding every edge takes the whole feed however
many edges there are, so adding brokers cannot raise the event rate. Merged stays the default for that reason, and a small
cluster on one fast network may well prefer `summary_policy=flood`. The full event rate at 80 brokers was not compared,
since that machine has no room for it.

Updates per change are far above the 0.24 of the table before. These runs count the first seconds after loading, and
at a quarter of the rate of change, where the other counts a settled cluster. That is the likely cause; it was not isolated.

## Why not one box a key

On Tidewater it would do: a tenth more traffic for a third fewer updates and half the entries. It fails when filters
under one key constrain different attributes, because the hull of two such boxes constrains nothing. Three edges of
25,000 filters, as pulled / wanted at the edge, with updates per change in brackets:

| Shape | Flood | One box a key | Default | Exact |
|---|---|---|---|---|
| A dozen attributes, half absent | 8.7 | 5.85 (0.07) | 1.87 (0.20) | 1.00 (1.55) |
| OR, NOT and LIKE | 19.5 | 1.87 (0.30) | 1.25 (0.30) | 1.06 (3.01) |
| Three ranges, no set | 31.7 | 6.48 (0.002) | 6.48 (0.002) | 1.00 (2.00) |
| A key of its own for each filter | 163 | 1.12 (1.99) | 1.12 (1.99) | 1.00 (1.99) |

So a key value may have twice the square root of its number of members in boxes, and uses one more only when merging
would admit space that neither part does. A fixed two boxes pulled 5.2 times on the first shape *(earlier)*.

## Slack

A bound moves outward by the smaller of two widths of its range and 1/64 of itself. The first suits a narrow band, and
the second keeps `BETWEEN 10 AND 20` from becoming -10 to 40. An entry is narrowed only once it is three more slacks
away from its members, so a bound that wanders about one place costs nothing. A relay adds only a quarter as much again.

## Narrowing without lists of members

Knowing which members an entry covers would cost memory for each (key, filter) pair and work on each change. Instead a
removal touches no entry, and every 3 s a sweep covers all members again and notes what each entry was needed for. A
member is then a shared pointer and two flags. Keeping lists was not built for the merged policy; the exact policy has
them, in its forest. The price is steady work while filters change: about 1% of a core for an edge of 25,000 filters, 5 to
13% for one of 222,000, and 8% for a relay over 27 edges. Batching the sweep's lookups so that their cache misses overlap
took the first from 1.3% to about 0.8% on a quieter machine *(earlier)*.

An add took 0.8 to 1.3 µs in a tight loop (a Tidewater filter has 2.5 key values), against a hoped-for few hundred
nanoseconds. Entries included, a summary holds 103 bytes a member at 222,000 members and 321 at 25,000. A slice is sized
by counting work, not by a clock; it averaged 130 to 290 µs on the loaded machine, and the longest took 0.8 ms.

## Uncovering

A broad filter is removed just after a sweep has begun, under full churn. *Burst* is the most updates on the edge's link
in one millisecond, ordinary churn included. *Stall* is the longest single call at the edge or relay; the merged policy's
were 1 to 8 ms from run to run, and include any time that the busy machine kept the process waiting. *Tight* is when nine
tenths of the traffic that is going to stop has stopped.

| Broad filter | Policy | Burst | Stall | Edge tight | Relay tight |
|---|---|---|---|---|---|
| No key, over 25,000, on 1 of 27 edges | exact | 46,649 | 6.9 s | at once | at once |
| | merged | 40 | 8 ms | 3.75 s | 9.5 s |
| No key, on all 27 | exact | 50,170 | 4.3 s | at once | at once |
| | merged | 59 | 5 ms | 3.75 s | 9.25 s |
| No key, over 222,000, on 3 of 3 | exact | 358,513 | 9.1 s | at once | at once |
| | merged | 189 | 5 ms | 5.25 s | 7.25 s |
| One key value, over 50,000 bands | exact | 49,890 | 3.9 s | at once | at once |
| | merged | 1 | 1 ms | 3.25 s | 6.0 s |

The margin to 10 s at the relay is thin. It is two waits for a sweep and two sweeps, and the relay's is slow here because
the benchmark gives it one slice a millisecond where it asks for three.

## What failed, and wrong guesses

- **Sending replacements as the sweep made them.** An entry was opened and then stretched several times, each an update,
  and the two-level test missed its 10 s. Sending faster would only move the burst to the relay, which may hear from all
  its children at once. Entries that a retired one still hides are now withheld until the sweep has finished with them.
- **Feeding back observed events.** The guess was that geometry cannot know where events fall, so that giving busy keys
  less slack and quiet keys more would win on both counts. It lost: 1.82 times at 0.35 updates, 1.84 at 0.32 and 1.90 at
  0.25, against the default's 1.77 at 0.24 (`experiments/summary-observed-traffic.patch`). It is a first attempt: entries
  opened before any traffic is seen get the widest slack and keep it. A summary also sees only what it already pulls, so
  it can learn nothing about the space that it might widen into. There is no `observe` hook.
- **Measuring a band by the root of its width,** on the view that people put bands where events are. With four boxes a
  key that gave 1.90 times at 0.19 updates against 1.93 at 0.22, but with no key it merged distinct clusters, and the
  relay pulled 52% of the feed where it now pulls 29% *(earlier, with other changes between)*.
- **Choosing the key by fewest values admitted, and nothing else.** A broad `venue = 'X'` was filed under its own key, and
  so covered nothing filed under a symbol. An attribute with a handful of values beside one with many is now no key.
- **More boxes for filters with no key.** 256 instead of 64 took that shape from 6.7 to 4.3 times, and the sweep from 2% of
  a core to 12% *(earlier)*, since a member is compared with each box.

## Known limits

- Filters with no key and no narrow range share 64 boxes.
- A filter that hid others goes unnoticed until the next routine sweep if it had little traffic and did not take a whole
  key. That is half a minute at an edge of 25,000 filters, and longer in a larger summary.
- Past 100,000 values a dimension stops being a key, which is what bounds a link at 262,272 entries. An edge may have
  [four times as many](shapes.md). Numbers then merge
  into ranges. Strings are left out, so a link with more distinct string keys than that, and nothing else to go on, floods.
- When each change moves to a key value that nobody else has, it costs two updates under any policy but flooding.
- A box keeps the four most selective constraints beside its key, and a second set only if its values are among the first
  64 seen on that dimension.
- Exact covering costs a relay about 10 µs for each of 180,000 updates a second at full load, which is more than a core.
