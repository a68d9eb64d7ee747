# A replay could not close until it had read everything

**How it showed.** `weir sub --session backtest --from TIME` was interrupted at its tenth event, and printed the other 200 MB before it closed.

**Cause.** A replay begins by redirecting its client. `CatchUp::expect` took the second Open for a failover, after which the client may have events beyond its stored offsets, so a close waits for the present.

**Fix.** The library says in `Open::has_had_no_events` that it has none. Only the client knows that, whichever broker it reaches.

**Test.** `Keyed.AReplayClosesWithoutReadingTheRestAndIsResumed`.

**Cost.** One added field. A replay that reconnects after its first event still waits to close, like any session after a failover.

**Found by** an independent test of keys and replay.
