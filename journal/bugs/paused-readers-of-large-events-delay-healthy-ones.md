# Paused readers of large events delay healthy ones

**How it showed.** Beside 60 paused readers of events of 1 MB, healthy readers took 9 to 11 s, where they had taken 3 to 4.

**Cause.** It is the cost of [pacing large events](large-events-to-many-readers-exceed-the-memory-limit.md). For five seconds, a reader that has stalled cannot be told from one that is busy.

**Fix.** None yet. A wait of one second was tried there, and got healthy tenants unloaded. It needs connections to share a large event's bytes.

**Test.** `ABurstToManySessions.OfLargeEventsStillMakesAReaderWaitForThoseThatStall` is expected to fail.

**Found by** an independent test of that fix.
