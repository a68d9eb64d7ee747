# The general index

**Status: stands.** One structure holds every term, and a plan made from samples says how. It replaces the special cases of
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
