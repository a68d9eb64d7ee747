# Loads that are meant to be hard for the index

**Status: record.** [The bit table](bit-table.md) has since mended what it found. The index was fast on the loads that it had been tuned to, and those were all that the benchmarks had. Before it is
redesigned, we wanted to know which forms of selector make matching linear. So these loads were written from the manual alone, without
reading the index. [The generator's reference](../bench/generator/README.md#hard-loads) describes them. The index is that of 3ad06fa2.

## What was found

At 200,000 filters, 46 of the 81 loads take more than 6 µs an event, which is the aim for that size, and 22 take more than a millisecond.
A change takes more than 4 µs on 35, and a filter more than 1,000 bytes of index on 23. The kinds, worst first:

| Kind | µs an event at 200,000 | Notes |
|---|--:|---|
| Negations | 2,500 to 47,000 | Linear. Each filter has about 30 tests or 70 members, so the figures say more about the growth than about one check |
| A subscriber's own constants among several attributes | 6,700 to 34,000 | Linear, at up to 170 ns for each filter. Weights of one sign are little better than mixed ones, once the test is a band |
| Sixty expressions with constants, each in over 1% of the filters | 15,000 | The manual lists this as indexed, but it grows as a scan does |
| A ratio to a reference that is negative in an eighth of the events | 6,800 | The same filters take 0.5 µs if it is always positive |
| Two industries: fleets and the grid | 9,500 and 1,100 | Each has a template with its own constants among several attributes and only a weak key, or none. The templates were not timed apart |
| Hundreds of alternatives | 1,700 | Linear. With 81 alternatives it is 62 µs, and also nearly linear |
| Three ranges among 150 sparse attributes | 1,100 | |
| Four lists of ten, none selective alone | 265 | Linear |
| Patterns with two pieces, or with `_` | 12 to 51 | Nearly linear |
| 225 different expressions | 24 | It does not grow with the filters |

- **A busy key does not help much.** It passes a quarter of all pairs of filter and event, and most linear loads are two to five times quicker with it.
- **Alternatives make changes dear.** With 40 of them a change takes 50 to 70 µs, and a filter 4 to 13 kB.
- **These were expected to be cliffs, and are not:** long strings that differ only in the middle, integers beyond 2^53, string ranges with a
  common prefix, sixteen bounds, alternatives beside a list of a hundred, circles, and a single constant of the subscriber's own. All stay under 5 µs.
- **A small change of a filter may cross a cliff.** A circle takes 0.6 µs. The fleets' circles scale one axis for the latitude, as anybody with a map
  must, and they are the likeliest cause of that load's 9,500 µs.

## How the loads are defined

| Option | Why, or why not |
|---|---|
| A C++ file for each load, as the older shapes have | About 60 lines each, for 40 loads |
| Draw each load and tighten it by sampling, as `--shape random` does | A filter accepts one event in 100,000, so measuring the fan-out to 10% takes ten million evaluations, at every start |
| **Templates, with the selectivity worked out by hand** | Two to twelve lines each. Sixteen million evaluations of each load by the generator's evaluator gave fan-outs of 15 to 39, and six loads were then corrected by one factor each |

`random-wide` needs no sampling either. It divides the share of events that a filter is to accept among tests on independent attributes.
Seeds 1 to 24 gave fan-outs of 8 to 23.

Arithmetic is tested in bands, although users more often write one bound. With one bound and 20 matches an event, nearly every event
would match nothing, and a few would match thousands of filters. That load is still missing. So are lists of thousands of members,
attributes that depend on a key, and popularity that drifts. Only `--shape random` has the last two.

## The measurements

`bench/matching/cliffs` made them, in one run each on one core of an AMD EPYC with AVX2, in batches of 32 events. The machine was very
busy. Time lost to other processes is left out, but their use of the caches is not, so trust a figure only to a factor of about 1.5. Each
change includes reading the processor-time clock. Bytes are the index's alone, without the compiled filter. Matches grow with the
filters, so 2 at 200,000 is 20 at two million. Nothing was timed at two million.

Most rows are 2,048 events, after the index has adapted to 10,000 that repeat those. That flatters the quickest rows, whose data are then
in the cache. A row marked † was too slow for that, and is 128 events with no warm-up. Four of those were run again at 20,000 filters with
a warm-up, and it does not rescue them: `form-not-like` took 4,395 µs, `form-not-in` 1,969, `form-mixed-weights` 1,935 and `form-shifted-ratio` 1,265.

The raw rows are in [hard-loads.jsonl](../bench/results/hard-loads.jsonl) and [hard-loads-warmed.jsonl](../bench/results/hard-loads-warmed.jsonl).

| Load | µs an event, 20,000 | 200,000 | µs a change, 20,000 | 200,000 | Bytes a filter, 20,000 | 200,000 | Matches, 20,000 | 200,000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `form-not-like` | 4,168† | 46,617† | 2.8 | 2.4 | 1,943 | 1,745 | 0.2 | 2.1 |
| `form-mixed-weights` | 2,744† | 33,765† | 3.5 | 4.5 | 1,180 | 1,248 | 0.2 | 2.0 |
| `form-ratio-and-offset` | 2,600† | 29,855† | 4.4 | 4.4 | 1,153 | 1,021 | 0.1 | 1.8 |
| `form-not-like-busy` | 2,374† | 19,833† | 2.4 | 2.4 | 610 | 630 | 0.2 | 2.2 |
| `form-not-in` | 1,315† | 17,420† | 5.5 | 2.9 | 1,997 | 1,588 | 0.2 | 2.1 |
| `form-common-expressions` | 669 | 14,651† | 3.4 | 4.1 | 1,013 | 836 | 0.2 | 2.2 |
| `form-shifted-ratio` | 1,405† | 11,455† | 3.0 | 2.6 | 1,320 | 919 | 0.2 | 2.0 |
| `industry-fleets` | 332 | 9,516† | 4.7 | 5.1 | 1,313 | 1,008 | 0.2 | 2.2 |
| `form-mixed-weights-busy` | 531 | 8,878† | 3.3 | 3.9 | 665 | 601 | 0.2 | 2.3 |
| `form-ratio-and-offset-busy` | 596 | 8,741† | 3.7 | 4.0 | 590 | 551 | 0.2 | 2.1 |
| `form-negative-reference` | 474 | 6,801† | 3.7 | 3.4 | 866 | 566 | 0.2 | 1.8 |
| `form-own-weights` | 376 | 6,741† | 3.3 | 4.6 | 629 | 555 | 0.2 | 1.9 |
| `form-shifted-ratio-busy` | 441 | 5,693† | 2.3 | 2.6 | 522 | 455 | 0.2 | 2.2 |
| `form-common-expressions-busy` | 204 | 3,977† | 5.0 | 3.8 | 582 | 466 | 0.2 | 2.4 |
| `random-wide 8` | 167 | 2,629† | 4.6 | 5.2 | 1,000 | 703 | 0.2 | 1.6 |
| `form-not-equal` | 222 | 2,545† | 8.9 | 7.2 | 1,684 | 1,219 | 0.2 | 2.2 |
| `form-own-weights-busy` | 83 | 2,255† | 3.5 | 4.7 | 474 | 374 | 0.2 | 2.6 |
| `form-hundreds-of-alternatives` | 130 | 1,656† | 24 | 27 | 2,560 | 2,315 | 0.3 | 2.5 |
| `form-not-in-busy` | 73 | 1,608† | 3.7 | 3.1 | 709 | 659 | 0.2 | 2.3 |
| `form-negative-reference-busy` | 80 | 1,507† | 3.8 | 3.4 | 669 | 491 | 0.2 | 2.1 |
| `industry-grid` | 54 | 1,077† | 4.1 | 3.5 | 459 | 322 | 0.2 | 1.8 |
| `form-rare-tests` | 153 | 1,069† | 8.3 | 13 | 2,123 | 1,972 | 0.2 | 2.2 |
| `form-not-equal-busy` | 33 | 703 | 4.1 | 6.1 | 693 | 635 | 0.2 | 2.3 |
| `form-rare-tests-busy` | 120 | 626 | 7.5 | 14 | 1,713 | 2,630 | 0.2 | 2.5 |
| `form-hundreds-of-alternatives-busy` | 29 | 498 | 20 | 30 | 3,360 | 3,732 | 0.3 | 2.7 |
| `form-several-lists` | 26 | 265 | 5.5 | 9.3 | 1,040 | 824 | 0.2 | 2.1 |
| `random-wide 9` | 8.8 | 161 | 5.0 | 17 | 3,209 | 2,434 | 0.2 | 1.9 |
| `form-several-lists-busy` | 10 | 111 | 4.6 | 8.1 | 1,615 | 977 | 0.2 | 2.1 |
| `form-nested-alternatives` | 8.4 | 62 | 22 | 24 | 3,960 | 1,979 | 0.2 | 2.1 |
| `random-wide 10` | 6.5 | 51 | 4.8 | 5.5 | 1,154 | 836 | 0.2 | 1.9 |
| `form-pattern-pieces` | 5.6 | 51 | 1.6 | 2.0 | 219 | 191 | 0.2 | 2.2 |
| `form-pattern-pieces-busy` | 3.7 | 41 | 1.4 | 1.7 | 380 | 313 | 0.2 | 2.4 |
| `random-wide 1` | 3.4 | 39 | 4.2 | 7.9 | 1,364 | 1,130 | 0.2 | 1.8 |
| `form-pattern-wildcards-busy` | 2.8 | 36 | 1.7 | 1.6 | 368 | 311 | 0.2 | 2.2 |
| `form-many-expressions-busy` | 31 | 35 | 3.9 | 4.1 | 636 | 405 | 0.2 | 2.3 |
| `industry-jobs` | 4.4 | 30 | 4.0 | 5.4 | 1,013 | 796 | 0.2 | 1.7 |
| `form-many-expressions` | 23 | 24 | 2.9 | 2.7 | 677 | 415 | 0.2 | 2.0 |
| `industry-bonds` | 2.6 | 24 | 4.7 | 6.1 | 1,557 | 932 | 0.3 | 2.5 |
| `form-nested-alternatives-busy` | 4.1 | 22 | 19 | 21 | 3,449 | 1,959 | 0.2 | 2.4 |
| `random-wide 7` | 2.2 | 19 | 2.5 | 3.3 | 457 | 340 | 0.2 | 1.7 |
| `industry-news` | 2.9 | 18 | 3.0 | 3.7 | 1,017 | 499 | 0.2 | 2.1 |
| `form-pattern-wildcards` | 2.0 | 12 | 1.5 | 1.3 | 209 | 189 | 0.2 | 2.1 |
| `form-many-alternatives-busy` | 12 | 11 | 27 | 52 | 9,753 | 4,341 | 0.2 | 2.2 |
| `random-wide 4` | 4.1 | 10 | 7.8 | 12 | 3,215 | 2,155 | 0.2 | 1.8 |
| `form-many-alternatives` | 1.2 | 8.6 | 55 | 70 | 13,307 | 7,734 | 0.2 | 2.0 |
| `industry-currencies` | 1.8 | 8.2 | 4.2 | 7.1 | 810 | 713 | 0.2 | 1.9 |
| `industry-sanctions` | 0.9 | 4.5 | 2.7 | 4.5 | 912 | 1,054 | 0.2 | 1.9 |
| `form-large-ranges` | 0.3 | 4.3 | 1.3 | 1.9 | 326 | 188 | 0.2 | 2.0 |
| `industry-security` | 2.7 | 4.3 | 3.9 | 2.9 | 1,193 | 971 | 0.2 | 1.6 |
| `form-many-bounds` | 0.9 | 4.2 | 5.2 | 8.7 | 1,292 | 887 | 0.2 | 1.7 |
| `industry-fraud` | 0.9 | 3.9 | 3.4 | 3.9 | 600 | 480 | 0.2 | 1.8 |
| `form-many-bounds-busy` | 0.8 | 3.5 | 5.4 | 7.0 | 1,754 | 1,335 | 0.2 | 1.7 |
| `random-wide 3` | 1.0 | 3.4 | 8.7 | 9.6 | 3,623 | 1,815 | 0.2 | 1.9 |
| `random-wide 11` | 1.5 | 3.3 | 6.2 | 6.3 | 3,274 | 2,377 | 0.2 | 1.9 |
| `industry-betting` | 0.9 | 3.1 | 3.5 | 3.6 | 846 | 668 | 0.2 | 1.8 |
| `random-wide 2` | 0.9 | 2.7 | 2.9 | 2.9 | 381 | 273 | 0.2 | 2.1 |
| `random-wide 12` | 0.6 | 2.5 | 3.4 | 3.4 | 967 | 550 | 0.2 | 2.1 |
| `form-large-ranges-busy` | 0.3 | 2.2 | 2.3 | 2.4 | 495 | 385 | 0.2 | 2.2 |
| `form-alternatives-beside-list-busy` | 0.5 | 2.1 | 11 | 12 | 2,094 | 1,481 | 0.2 | 2.1 |
| `form-alternatives-beside-list` | 0.3 | 1.9 | 11 | 12 | 2,663 | 1,796 | 0.2 | 1.9 |
| `random-wide 6` | 0.6 | 1.8 | 4.3 | 3.4 | 1,057 | 664 | 0.2 | 1.9 |
| `form-own-product` | 0.7 | 1.6 | 2.3 | 3.0 | 480 | 259 | 0.2 | 2.0 |
| `form-own-product-busy` | 0.6 | 1.3 | 2.0 | 3.2 | 469 | 366 | 0.2 | 2.3 |
| `industry-flights` | 1.0 | 1.1 | 6.5 | 9.2 | 1,712 | 978 | 0.2 | 2.2 |
| `form-string-ranges` | 0.5 | 1.0 | 2.2 | 2.2 | 471 | 290 | 0.2 | 2.0 |
| `form-string-ranges-busy` | 0.2 | 1.0 | 1.6 | 2.7 | 445 | 326 | 0.2 | 2.2 |
| `form-own-offset` | 0.3 | 0.8 | 2.8 | 2.8 | 433 | 297 | 0.2 | 2.0 |
| `random-wide 5` | 0.4 | 0.8 | 2.2 | 2.0 | 519 | 330 | 0.2 | 1.7 |
| `form-own-circle-busy` | 0.2 | 0.7 | 2.2 | 2.6 | 656 | 562 | 0.2 | 2.2 |
| `form-own-deviations` | 0.3 | 0.6 | 3.3 | 2.6 | 554 | 316 | 0.2 | 2.1 |
| `form-own-circle` | 0.2 | 0.6 | 2.2 | 2.1 | 597 | 409 | 0.2 | 2.1 |
| `form-own-ratio-busy` | 0.4 | 0.6 | 3.7 | 3.7 | 479 | 400 | 0.2 | 2.2 |
| `form-own-ratio` | 0.2 | 0.5 | 2.7 | 2.9 | 499 | 296 | 0.2 | 2.0 |
| `form-own-offset-busy` | 0.2 | 0.4 | 2.7 | 2.7 | 537 | 457 | 0.2 | 2.2 |
| `form-own-deviations-busy` | 0.2 | 0.4 | 2.6 | 2.7 | 588 | 520 | 0.2 | 2.2 |
| `form-own-conversion-busy` | 0.1 | 0.4 | 1.8 | 2.5 | 445 | 356 | 0.2 | 2.1 |
| `form-long-strings-busy` | 0.1 | 0.3 | 1.7 | 1.5 | 379 | 254 | 0.2 | 2.2 |
| `form-long-strings` | 0.1 | 0.3 | 1.3 | 1.4 | 447 | 289 | 0.2 | 2.1 |
| `form-own-conversion` | 0.2 | 0.3 | 1.9 | 1.7 | 497 | 286 | 0.2 | 2.0 |
| `form-large-integers-busy` | 0.2 | 0.2 | 1.9 | 1.7 | 316 | 179 | 0.2 | 2.3 |
| `form-large-integers` | 0.1 | 0.2 | 1.3 | 1.4 | 387 | 225 | 0.2 | 2.3 |

## Six loads that came later

These were written without reading the index, after the bit table and the [trees of constants](trees-of-constants.md) had been built, and were timed as first
seen, at 2b43df4f. Each is one run of 8,192 events at 100,000 filters, in groups of 512, after a warm-up. One match an event is the aim at that size.

| Load | µs an event | µs a change | Bytes a filter | Matches |
|---|--:|--:|--:|--:|
| `industry-shopping` | 12.0 | 10.6 | 1,162 | 0.0 |
| `industry-portfolios` | 10.1 | 97 | 9,428 | 1.3 |
| `industry-traces` | 3.2 | 6.1 | 549 | 0.9 |
| `industry-freight` | 1.2 | 10.5 | 1,099 | 0.4 |
| `industry-wards` | 1.2 | 3.7 | 484 | 1.0 |
| `industry-weather` | 0.5 | 3.8 | 603 | 0.1 |

None was a cliff for events. The portfolios' lists of 50 to 400 identifiers make changes dear. Four of the loads were then loosened or tightened to give about
one match. That took the shop's vocabulary from 30,000 words to 4,000, after which it took 3.7 µs, so its first figure is mostly that of having many pieces.
