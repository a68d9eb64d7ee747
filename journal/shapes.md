# Loads of other shapes

**Status: the loads stand; the index's special cases were replaced by [the general index](general-index.md).** Six loads unlike Tidewater were written, and the index and the summaries gained special cases for them.
[Those loads still miss the latency target](../docs/performance.md#what-limits-it).

**The problem.** Everything had been tuned on Tidewater, and the one other load, telemetry, fell 10 s behind at full size. So
six more were written to be [hard in other ways](../docs/benchmarking.md#loads). Three of them cost the index 40 to 250 times what
Tidewater does.

Tidewater is kind in ways that had gone unnoticed. Its one key is short, so no match is checked. All its filters have one form, so a
key has one tree. And its matches crowd onto a few events, so an edge of 9 wants only a quarter of the feed. The same fan-out spread
evenly sends every edge nearly everything.

## The index

An edge of 222,000 filters, in nanoseconds, each operation at its quickest in three runs on a busy machine
(`bench/matching/shapes`; raw figures for this page are in `bench/results/shapes/`).

| Shape | An event, before | After | A change, before | After | What did it |
|---|--:|--:|--:|--:|---|
| Tidewater | 65 | 60 | 1,339 | 1,448 | Side by side, changes differ by less than runs do |
| `gauges` | 149 | 158 | 887 | 951 | Nothing |
| `payments` | 314 | 186 | 979 | 919 | Sieves |
| `telemetry` | 697 | 347 | 1,391 | 1,330 | Gates of forms, remainders |
| `rides` | 545 | 383 | 996 | 1,004 | Trees sorted by place first |
| `listings` | 2,720 | 748 | 2,085 | 1,667 | The screen |
| `logs` | 11,638 | 955 | 1,610 | 1,067 | Sieves, gates of forms, fewer lengths of infix |
| `adverts` | 16,133 | 2,577 | 20,869 | 10,131 | Ballots |

- **Remainders.** A string of eight bytes or a `<>` made every match run the whole selector again. A filter now keeps a program only
  for what its terms leave unsaid, and such selectors take the parser's short cut too.
- **Gates of forms.** Alerts ask for something rare whatever their key. Each layout keeps the least bounds that it ever held, and
  events that fail them are neither hashed nor looked up.
- **Sieves.** Each piece of a hash table has a Bloom filter, a thirty-second of its size. Like the gates, it is left out while it
  stops little (`matching/index/hurdle.h`), so Tidewater pays for neither.
- **The screen** tries a key's hundreds of trees without reading their layouts.
- **Ballots.** A filter's third and later sets are bits in one column, where they had been multiplied out into rows.

## Summaries

Whole-system figures here and below that are not in the next table are from single runs whose output was not kept.

- **An edge may name 400,000 keys.** At 100,000 it gave up its key and flooded. On `payments` it now pulls 1.01 times what it wants
  instead of 3.2, for a quarter more memory. A million keys at relays too took 14 GB, since every primary holds a copy, and gained nothing.
- **Boxes on different attributes stay apart** at an edge, up to 64 a key. With 27 edges `listings` pulls 1.4 times instead of 2.8, for
  the same updates. On 9 brokers, where it pulls everything anyway, this costs 2 GB and nearly doubles the time to load.
- **A set in a box stops growing at six values.** `adverts` loaded in 37 s, and now in 8 to 10.
- **A parent stops matching** when all its children take over four fifths of the events, but for a sample (`core/flow/match_bypass.h`).

## The whole system

Full size on 9 brokers for 6 s, one run each, **at a load average of 24 to 50**, so only large differences mean anything. "After" also
has an hour of other work on the broker. Nothing was wrong in any, though the audit covered only a few sessions.

| Shape | Worst second in ms, before | After | Seconds to load, before | After |
|---|--:|--:|--:|--:|
| Tidewater | | 55 | | 3.7 |
| `gauges` | 104 | 92 | 1.5 | 1.3 |
| `payments` | 426 | 303 | 3.3 | 3.8 |
| `telemetry` | 8,913 | 1,475 | 6.3 | 5.4 |
| `rides` | 10,486 | 3,670 | 8.2 | 6.9 |
| `listings` | 14,418 | 4,981 | 4.0 | 7.7 |
| `logs` | 61,866 | 6,816 | 3.1 | 3.6 |
| `adverts`, a fifth of the events | | 328 | | 8.5 |

Runs at quieter moments, not kept, had 451 for `telemetry` and 803 for `logs`. **None is as fast as Tidewater.** An edge that takes the
whole feed on one thread has 670 ns for each event of a burst, and most of these need that much on average.

## What failed

- **Flooding.** With no summaries at all, telemetry was still 6 s behind: the edges' own matching was too dear.
- **Skipping a crowded key's trees by a mask of absent attributes** (`experiments/index-needs-masks.patch`). It passes a quarter of
  them and saved nothing, probably because those lie in half of the same cache lines.
- **Squarer nodes**, as in an R*-tree (`experiments/index-tree-knobs.patch`). Three ranges read 7% fewer nodes, and `rides` more.
- **Twelve boxes to a tile at relays**, to spare them work. Three ranges then pulled twice as much.
- **Prefetching checks further ahead.** No change.

## Known limits

- A summary cannot say NOT IN. Where that excludes most events, edges pull three to five times what they want (`telemetry`, `logs`).
- A summary that keeps nothing back is still kept up to date. On `rides` that is about a fifth of the brokers' time.
- A key has at most 64 boxes, so narrow bands on one hot key send every edge all its events (`gauges`: 6.6 times at 80 brokers).
- On 80 brokers an even fan-out of 20 is twice Tidewater's traffic or more, which one busy machine did not carry.
- One lenient filter opens the gate of its form until the last filter of that form has gone.
