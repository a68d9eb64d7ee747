# Large events to many readers exceed the memory limit

**How it showed.** Ten events of 1 MB to 60 readers took a broker to 233 MiB under a limit of 128. Readers were disconnected and their tenant unloaded, though all events came in the end. Before [the buffers followed the limit](one-burst-takes-a-broker-to-twice-its-memory-limit.md) it took over 300.

**Cause.** By reading, each connection may always have one event, whatever the total, and that is a copy of its own.

**Fix.** None yet. Making empty connections wait for the total to fall would let stalled readers stop the others. It needs connections to share a large event's bytes.

**Test.** `ABurstToManySessions.StaysWithinItsBuffersEvenIfTheEventsAreLarge` is expected to fail.

**Cost.** None.

**Found by** an independent test of that fix.
