# Large events to many readers exceed the memory limit

**How it showed.** Ten events of 1 MB to 60 readers took a broker to 233 MiB under a limit of 128. Readers were disconnected and their tenant unloaded, though all events came in the end. Before [the buffers followed the limit](one-burst-takes-a-broker-to-twice-its-memory-limit.md) it took over 300.

**Cause.** Each connection may always have one event, as a copy of its own. A round writes only so many copies, and its other sessions fall behind. But their connections were empty, so they got a replay at once, and then another.

**Fix.** A connection that was cut short gets no replay while its own tenant has `edge_backlog_bytes` unread. Connections that have been backed up for five seconds do not count, so stalled readers stop nobody, and other tenants never wait.

Ten events of 1 MB, with brokers and readers on three busy cores, for 30 s:

| Rule | 60 readers, 128 MiB: finished | Unloadings | 200 readers, 256 MiB: finished | Unloadings |
|---|---|---|---|---|
| None | 10, 3, 13 | 4, 4, 4 | 8, 18, 22 | 3, 3, 3 |
| Wait one second for a reader | 60, 60, 60 | 2, 2, 1 | 27, 24, 22 | 3, 3, 3 |
| Wait for ever, which lets stalled readers stop the others | 60, 60 | 0, 0 | 200, 200 | 0, 0 |
| **Wait five seconds** | 60, 60 | 1, 0 | 200, 140 | 0, 0 |

**Test.** `ABurstToManySessions.StaysWithinItsBuffersEvenIfTheEventsAreLarge`.

**Cost.** After such a burst, a session can wait five seconds for each buffer's worth that its own tenant's stalled readers take.

**What is left.** Stalled readers still get a copy each, until they are disconnected. That needs connections to share a large event's bytes, and to encrypt them as they are sent.
`ABurstToManySessions.OfLargeEventsStillDisconnectsReadersThatStall` is expected to fail.

**Found by** an independent test of that fix.
