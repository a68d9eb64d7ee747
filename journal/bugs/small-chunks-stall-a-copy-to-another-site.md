# With small chunks, a copy in another site took minutes to become complete

**How it showed.** `tests/promises` broke its rule `recovery` with `chunk_bytes = "4KiB"` and 30 ms between sites. Three streams had taken a backup
in another site, and were still waiting for its copy 75 s after the last fault.

**Cause.** A backup asks for the next part of the history only when it has the last, and each part was one chunk. That made 70 kB a second.

**Fix.** A reply has one chunk for each 8 ms of the round trip, up to 16 chunks or 128 KiB.

**Test.** `CachedHistory.IsCopiedToAFarSiteInFewRoundTrips`.

**Cost.** None at the default `chunk_bytes`, where nothing changes. There a log's history still crosses a round trip of 60 ms at about 2 MB a second.

**Found by** the promise check.
