# A snapshot piled up in memory, and a tenant was refused for it

**How it showed.** `test_near_its_memory_limit...` in `shedding_test.py` failed once on a starved machine: a tenant was refused for memory,
and a moment later the broker had plenty. Sampling the broker's memory showed a spike of about 20 MiB whenever it wrote a snapshot of that size.

**Cause.** A snapshot's parts were handed to the journal every 4 ms, however slow the disk was, and one session's filters went in at most
sixteen parts. So a whole snapshot could wait in memory, where it belonged to no tenant but counted towards shedding one.

**Fix.** A part has about 256 KiB of a session's filters, and the next waits while 2 MiB of the snapshot are not yet on disk.

**Test.** `SessionTable.ThePartsOfASnapshotAreSmall...` and `LocalLogTest.ADraftIsBackedUp...`.

**Cost.** A very large session's snapshot is written at 64 MB a second at most, and slower on a slow disk.

**Found by** an end-to-end test on a busy machine.
