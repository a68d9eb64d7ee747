# Filters on many attribute names outgrew the memory limit

**How it showed.** 8,000 filters that each tested 24 attributes of their own took fifty times what their tenant was charged. Brokers were killed, or a tenant
with ordinary filters was shed. Filters with two `IN` lists of eight were also undercharged.

**Cause.** An index keeps an axis of 3 KB for each dimension, and may keep a table for each combination of them, at the edge, at its relays and at a warm
backup. Nothing counted those. A term could have 64 rows, and was charged for 32.

**Fix.** `DimensionCounts` counts both. The edge charges each tenant for its own, a summary counts them toward the size at which it is merged, and a warm backup
stops indexing at 8 MiB of axes. Without security they count toward shedding all clients. Rows are charged up to 64.

**Test.** `ChargedMemory.*` compares the charge with what is allocated, for random shapes of filter. Over 1,500 seeds an edge took at most 1.13 times its
charge. Its first run found the tables, which reading had missed.

**Cost.** A few hash lookups for each new summary entry. Tenants with over about a hundred different attributes, or with several lists in a filter, reach
`--max-filter-bytes` sooner.

**Found by** an independent test of tenants.
