# Filters that had gone kept their places in a broker's tables

**How it showed.** A tenant with default quotas made 1.5 million tiny filters, and deleted its session. Twenty seconds later the broker
still counted 273 MiB as in use. That belonged to no tenant, and brought the next heavy one closer to being shed.

**Cause.** The edge's tables are indexed by a filter's number, and never shrank. Later filters reused the places, but a tenant with a few
large filters could not.

**Fix.** The tables are kept in chunks that are freed when empty (`SparseArray`), and the hash tables of keys shrink when they are nearly
empty. What cannot be freed counts as spare, and so towards shedding nobody: the index's records, the lists of free numbers, and the vacant
places in chunks that other filters still use.

**Test.** `ThePlacesOfClearedFilters.*`, `SparseArray.*` and `Index.GivesBackTheMemoryOfFiltersThatHaveGone`.

**Cost.** Each match follows one more pointer. A broker may exceed `memory_limit` by the spare memory. That is about 45 bytes for each filter
that it once had at the same time, or about 200 if a tenant takes care to leave one filter in every chunk.

**What failed.** Trimming the end of the tables was considered and not built, since it frees nothing if one filter with a high number stays.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
