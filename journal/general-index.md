# The general index

**Status: mostly replaced by [flat-index.md](flat-index.md).** One structure holds every term, and a plan made from samples says how. It replaces the special cases of
[shapes.md](shapes.md). [src/matching/index/README.md](../src/matching/index/README.md) describes it.

## The problem

The index of 47954efc took 60 ns an event on Tidewater, 700 to 1,500 on `logs`, `listings` and `adverts`, and up to 11,000 on random
loads. Each shape had added a mechanism (value bitmaps, a screen of trees, multiplied rows, origins, switches for two pre-filters), and
every new load found a new cliff. Matching also wrote to the index, so threads could not share it. The causes were four:

1. A term had one key, chosen by a guess. `adverts` needs two at once.
2. Every form had trees of its own, so one key of `listings` had hundreds.
3. `NOT IN` ruled nothing out, and a check found each attribute by name, three cache misses from the row.
4. The R-tree measured bands by their plain width. This one was not known, and was the largest cliff on random loads.

## Designs that were weighed and not built

| Design | Why not |
|---|---|
| 63 learned facts in a mask, over flat lists, with exact records (a trial) | 3 to 6.7 times as fast on the three shapes, but 3.6 times slower on Tidewater, so it needs the R-tree beside it. It learned in 0.3 to 5 s, and was slower than the old index until then. 63 facts are too few for 40 attributes |
| Rows that name their own attributes, looked up by a vector permute | The best for `listings` by estimate (230 ns). Beyond 16 attributes it needs gathers, about 7 ns a column, and inner nodes have no natural cost |
| Bounds as bytes, by global quantiles | All the prices of one symbol fall in one bin, and that is the commonest market load |
| Forks inside crowded buckets | Exact, and needs no statistics, but each level is a dependent miss and each row has a path of its own to plan. Joined keys cost one lookup, and a check |
| Statistics updated at every change | They must be subtracted again, and assume that attributes are independent. A sample counts the joint truth, and changes pay nothing for it |

## What was built

- **Masks are columns of the R-tree**, in inner nodes too, and a row may leave any column open. So forms can share a tree.
- **Up to three keys are joined** by a keyed hash. Such rows are always checked, so a collision cannot give a wrong answer.
- **A check** is one to a few lines that the row points to. It names attributes by number.
- **The planner** samples 2,048 filters and 1,024 events, and has a bitmap of events for each condition. Any layout's cost is then a few
  ANDs and counts. Planning takes 3 to 15 ms, as a coroutine, in slices that additions and matching pay for.
- **Before any event is seen**, as at a backup, events are made up from the filters. A filter must not be tested against a value that
  it supplied itself, or every key looks as weak as one over the sample's size.

## The R-tree and uneven attributes

On one random load of six bands, an event visited 900 nodes. The rows and events of the large trees of twelve loads were written out, and
built again in a small simulation. Nodes visited for each event:

| Tree | Plain widths, as before | Plus the usual band's width | Cost by ratio of volumes | **Widths as shares of events** | Built top down | Top down, by shares |
|---|--:|--:|--:|--:|--:|--:|
| Six bands, long tails, 174,000 rows | 954 | 700 | 1,347 | **123** | 211 | 105 |
| Two bands, 148,000 rows | 24.4 | 55.9 | 159 | **10.2** | 18.8 | 9.7 |
| Two bands, one of 28 values, 222,000 | 18.7 | 18.2 | 68.9 | **11.8** | 8.8 | 10.6 |
| One band, 122,000 | 4.9 | 4.9 | 90.2 | **4.9** | 5.0 | 5.0 |
| `rides` | 10.1 | 10.2 | 22.1 | **10.1** | 6.8 | 6.9 |
| Three even ranges | 15.1 | 12.9 | 279 | **16.2** | 9.3 | 9.2 |

The guess was that inserting one row at a time was the fault, and that trees would have to be rebuilt. It was the measure. With the right
one, insertion comes within a fifth of a tree built top down on the worst cases. So numbers pass through a `Scale` of up to 16 ramps
before they become words, and the trees' code did not change. A tie is decided by the bound itself, so the scale need only be monotone.
That also replaced the old origins, and the residuals with their cases of overflow. It costs four more bytes for each bound.

## Cliffs that were found, and what each change gained by itself

Visits and checks are for each event, with 222,000 filters. Unlike times, they do not depend on what else the machine was doing.

| What was wrong | The change | Gain |
|---|---|---|
| Forms that share no sharp attribute shared a large tree, whose open columns made every node overlap | Large groups are split until their sharp columns are universal | Checks 5.9 to 0, and 13.6 to 1.1, on two loads |
| The cost model took a search to read a fixed power of a tree's rows, which hid every other cost | It also uses how many rows pass, and on how many conditions | Measured only together with the row above |
| Plain widths | `Scale` | 910 visits to 130 on the worst load |
| A column had a lower bound only if a sixteenth of its terms did. The rest were checked for every event | Any term gives it one, and a plan knows which bounds it has seen | 97 checks to 0, together with `Scale` |
| A plan made at 256 filters kept rare forms unkeyed, and its moves never finished during loading | Without events it plans for a later size, and additions pay in proportion to their rows | Without events: `adverts` 24 visits to 7, and two loads from 378 and 36 checks to 19 and 2 |
| Every distinct expression in a remainder got a number, so the catalog had one for each filter | Such steps keep their text | 1,500 ns to 800 on one load |
| Highway's `StoreMaskBits` wrote one byte on AVX2 and eight were read back, which stalls the processor | Read what was written | `gauges` 301 ns to 193 on AVX2 |
| A leaf kept eight bytes of owner for each slot where a change must search them, and a clamp became branches | Handles alone, in one line; `minsd` | A change on Tidewater from 64% dearer than before to 24% |
| Tenants were compared on about 25 samples of their checks, so the order of rows could make one of two equals look costly | Five times the samples | A test that had passed by luck |

**No gain: splitting large trees by the width of their bands** (`experiments/index-split-by-width.patch`). Forms that are narrow in
different attributes cross each other in a shared tree, so giving each its own seemed sure to help. Each new tree costs its depth, and
that ate the gain: over 22 loads visits moved by a tenth either way, and with a lower threshold they rose by up to two fifths.

**Highway** does all of the kernels, from its headers alone, since Debian has no static library. Version 1.0.3 has no two-table permute
and no OR across lanes, and its scalar target rounds large doubles differently, so that case has a few lines of its own.

## Results

One core, AVX2, 222,000 filters, a change for every ten events, after the index had adapted (`bench/matching/shapes`). Old and new ran side
by side on **a very busy machine**, where the same case moved by half between runs. Only the ratios mean much. Nanoseconds:

| | An event, before | Now | A change, before | Now | Bytes a filter, before | Now |
|---|--:|--:|--:|--:|--:|--:|
| Tidewater, median of three | 72 | 68 | 1,368 | 1,308 | 196 | 310 |
| `adverts` | 2,272 | 600 | 8,432 | 5,762 | 1,088 | 1,086 |
| `logs` | 704 | 421 | 890 | 1,161 | 177 | 377 |
| `listings` | 889 | 413 | 2,040 | 1,266 | 443 | 305 |
| `rides` | 443 | 203 | 926 | 1,252 | 113 | 207 |
| `telemetry` | 441 | 332 | 1,288 | 1,268 | 267 | 548 |
| `gauges` | 232 | 162 | 926 | 926 | 79 | 136 |
| `payments` | 177 | 141 | 771 | 983 | 360 | 474 |
| 21 fresh random loads, median | 1,116 | 581 | 1,710 | 1,803 | | |
| The worst of them | 5,321 | 3,422 | 52,942 | 16,355 | | |

The bytes leave out the compiled filter, about 160 on Tidewater, which the index now keeps so that it can move it.

- **Met:** `adverts` three times as fast, no named shape slower for an event, a median change under 2 µs, and memory.
- **Missed:** `listings` gained 1.7 to 2.4 times over several sittings, and `logs` 1.7 to 3.7, where 3 was wanted. The random median is 8.5
  times Tidewater's where 5 was wanted, and 6 of the 21 are over 15 times. Two of them are up to a quarter slower than before.
  A change on Tidewater was between 4% cheaper and 25% dearer.
- **Growth** from 20,000 to 2M filters at 2.5 matches was counted, not timed: visits and checks grew 0.8 to 4.4 times on ten loads, with a
  median of 1.5. Two loads were over 4.
- **Pauses:** the slowest operation was 0.2 to 0.8 ms on the named shapes. On random loads a group of events can take several
  milliseconds, when one of them matches most filters or the load visits hundreds of nodes.

## What is left

- Loads of five to eight bands with no set visit 100 to 450 nodes, and that is near what a tree built top down does. Only narrower
  words would make those visits cheaper.
- A narrow band could be a key, by the cell of a grid on its `Scale`. That would spare the top three levels of each large tree, for searches
  and for changes, and would flatten growth. Half of the random loads have such trees.
- `logs` hashes thirteen lengths of prefix for each event. A test on the cheapest first would spare most.
- A filter with `OR`, `NOT BETWEEN` or loosened arithmetic has a row for each term, even where one row and its check would do. That is
  what makes the dearest changes.
- Known cliffs, by seed of `--shape system-random`, as visits and checks for each event: 1 (250, 5) and 4 (390, 9) have many bands;
  212 (60, 2), 228 (33, 1) and 223 (53, 9, and 25 lookups) have many trees; 15 (46, 18) and 222 (8, 19) have arithmetic with
  subscribers' own constants. There the loose terms pass events that the filter does not, and each check then evaluates an expression,
  finding its attributes by name. Weighted sums with own constants have no term at all, and are checked for every event.

## A wrong answer that the fuzzer found

The reader's cache of attribute names shifted a short name to the top of a word. A string named with the byte 1 and then `x` therefore looked like a double named `x`, and after one such event the
index missed matches on `x`. It showed only after an earlier input, so the saved input alone passed. The key now keeps the name's length in a fixed place.
