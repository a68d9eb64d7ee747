# A key never left after its stream was recovered

**How it showed.** A screen showed an old price for ever, and was told nothing.

**Cause.** The value that the next event replaced had been thrown away.

**Fix.** Intact values are kept. The lost entry may have held one too, so sessions that want leaves are told.

**Test.** `Recovered.AStreamKeepsItsIntactValues...`.

**Cost.** Those sessions must accept a gap. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
