# Arrays

**Status: stands.** Matching costs more than it need. The last section says what to do about that.

## The problem

Arrays were refused, and with them 401 of 503 sample messages of crypto exchanges. Users want `'halt' IN tags` and `bids[0][0] > 100`, indexed and summarised, and want their arrays back unchanged.
Clients of 0.3.0 must be able to receive such events. Those find the payload by adding up the lengths of the values whose type is a string, so a new type of value would have given them a wrong payload.

## How an event holds one

| Option | Verdict |
|---|---|
| Flatten it into attributes, as objects are | Not built. The samples have at most 121 values, but a book of 64 levels would pass the limit of 256. Each element would carry its name on every link, and empty arrays and nulls would be lost |
| A new type, with a binary encoding | Not built. Clients of 0.3.0 would misread the event, and `weir::Value` would gain an alternative, which breaks programs that visit it |
| **A string of JSON, and a mark among the second values** | Chosen. Older clients skip the mark and get the JSON. The marks come last, so two bytes show whether an event has any |

The price is that a test on strings sees a whole array as its text, since the index knows presence only through a typed value.

## How it is matched

| Option | Verdict |
|---|---|
| New kinds of test in the evaluator, the index and the summaries | Not built. All three were being redesigned, and each would have had the logic again |
| Membership as a shared expression | Not built. A tenant may have only 128 |
| **Unfold the event into plain attributes before matching** | Chosen. A position is then a name. Membership is a search for a piece in a string of the members, between bytes that UTF-8 never uses |

An unfolded event has at most 4,095 values, which gives the limit of 3,500 elements. Validation unfolds the event too, and refuses one in which two things have one name. Otherwise the index and the evaluator could each see another value.

## Figures

`arrays_bench` has 20,000 filters, half on a tag and half on a symbol and the best bid. These are microseconds of one core of a busy machine, in one run each.

| Levels of the book | Bytes | Check, at first | Check, now | Match, at first | Match, now |
|--:|--:|--:|--:|--:|--:|
| 1 | 112 | 1.5 | 1.3 | 2.2 | 1.7 |
| 20 | 332 | 13 | 7.0 | 12 | 6.6 |
| 1,000 | 11,783 | 595 | 311 | 748 | 387 |

The gain came from comparing single letters without a call, and from writing a member's bits in place of its digits. The two were not timed apart. An event without arrays costs one comparison of two bytes.

With `--wrap`, 502 of the 503 messages now load and come back equal. The other has an integer beyond 64 bits, which is refused as it is outside arrays. A table of 10,824 symbols loads with `--short-rows --comments --trim`.

The JSON writer now copies runs of plain bytes, eight at a time. `weir sub --json` took 2.28 s of processor time for 4,000 events of 16 KiB, and takes 0.06 s.

## What is left

Unfolding takes about 100 ns an element, at every broker that matches the event, whether or not any filter wants that element. An index that knew the paths in its filters could skip the rest at the speed of finding brackets,
which should be ten times quicker for a deep book. It would have to collect them from each filter's remainder too, since checks read attributes that the index does not list.
