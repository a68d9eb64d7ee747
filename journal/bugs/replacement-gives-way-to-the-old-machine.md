# A replacement gave way to the machine that it had replaced

**How it showed.** In seed 91012768 a broker froze and was replaced at the same address. The old machine woke a tenth of a second after the
replacement had started. One of the two exited with `broker_replaced`, but it was the replacement. No checker of deliveries failed.

**Cause.** It has not been traced. Peers refused each of the two processes within 30 ms, so their order may have been undecided ([how it is
decided](two-machines-share-an-address.md)).

**Fix.** None yet, and none has been tried.

**Test.** `tests/known_issues/replacement-gives-way-to-the-old-machine` runs that seed, and is expected to fail.

**Cost.** None.

**Found by** the simulator.
