# Grids, flat buckets and compiled checks

**Status: stands.** It replaces most of [general-index.md](general-index.md), whose R-trees remain for thresholds.
[src/matching/index/README.md](../src/matching/index/README.md) describes it.

## The problem

On 33 random loads of 333,000 filters, the median event took nine times Tidewater's time, and a third of the loads took over 15 times. A change took 3 µs
at the median, and 15 at worst. Counting visits and checks, and reading the plans of the worst loads, gave four causes:

1. A term with several bands and no set went in an R-tree of up to twelve columns. An event read 100 to 500 of its nodes, each of 13 cache lines.
2. A row in such a tree cost about a microsecond to add and remove, so the planner could not afford to copy a term under several keys.
3. A check interpreted the filter's remainder, and found the attributes of an expression by name. Lists of long strings were searched as `Literal`s.
4. Identifiers beyond 2^53 shared keys, and the bounds of loosened arithmetic were far wider than narrow bands.
