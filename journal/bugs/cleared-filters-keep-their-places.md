# Filters that have gone keep their places in a broker's tables (open)

**How it showed.** A tenant with default quotas made 1.5 million tiny filters, and deleted its session. Twenty seconds later the broker
still counted 273 MiB as in use. That belongs to no tenant, and brings the next heavy one closer to being shed.

**Cause.** The edge's tables are indexed by a filter's number, and never shrink. Later filters reuse the places, but a tenant with a few
large filters cannot.

**Fix.** None yet. Two were considered and not built. Trimming the end of the tables frees nothing if one filter with a high number stays.
Leaving the places out of the memory in use would let a broker exceed `memory_limit` by that much more, and so risk a kill to avoid a
delay. The tables need to be kept in chunks that are freed when empty, as the summary's members are.

**Test.** `DispatcherTest.ThePlacesOfClearedFiltersAreNotYetFreedOrCountedAsSpare`, which is expected to fail.

**Cost.** None.
