# Conflation sends a key early after a failover

**How it showed.** A process with `--conflate 20s` got a key's second value within two seconds of its first, because its broker was killed.

**Cause.** Only the edge's `Diversion` knows when the interval ends, and that of a resumed session may be flushed at once.

**Fix.** The library says in its Open how much of the interval is left since its application was last given an event or a leave. Starting a whole interval at each reconnection would starve a client that reconnects more often than that.

**Test.** `Conflating.TheIntervalOutlastsAFailover`. The check of promises no longer allows an early event for each new connection.

**Cost.** One field in Open. The library of 0.2.0 does not send it.

**Found by** an independent test of keys and replay.
