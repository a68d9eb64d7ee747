# Conflation sends a key early after a failover

**How it showed.** A process with `--conflate 20s` got a key's second value within two seconds of its first, because its broker was killed.

**Cause.** Only the edge's `Diversion` knows when the interval ends, and that of a resumed session may be flushed at once.

**Fix.** None yet, and none has been tried. Starting a whole interval at each reconnection would starve a client that reconnects more often than that. The library would have to say in its Open how much of the interval is left.

**Test.** `Conflating.TheIntervalDoesNotYetOutlastAFailover` is expected to fail.

**Found by** an independent test of keys and replay.
