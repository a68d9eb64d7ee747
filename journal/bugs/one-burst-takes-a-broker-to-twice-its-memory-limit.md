# One burst took a broker to twice its memory limit

**How it showed.** A burst of 25 MB to thirty sessions took a broker to 462 MiB under a limit of 256, and their tenant was unloaded.

**Cause.** The limits on unread deliveries (512 MiB), on the edge's buffer and on the relay's cache (128 MiB each) did not follow `memory_limit`. A tenant is shed only after the memory has been used.

**Fix.** A broker lowers each of the three to an eighth of `memory_limit`. The same burst then took 237 MiB, or 182 with conflation, and nobody was unloaded. Those runs had 700 keys where the first had 2,500, which a table no longer takes under that limit.

**Test.** `ABurstToManySessions.IsBufferedOnlyWithinTheMemoryLimit`, which failed before.

**Cost.** Under a limit of less than 4 GiB, sessions are left to catch up sooner in a burst. That was not timed.

**Found by** an independent test of the clients and tenants.
