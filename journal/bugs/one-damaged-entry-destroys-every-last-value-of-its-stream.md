# One damaged entry destroyed every last value of its stream

**How it showed.** A snapshot had none of 100 intact values.

**Cause.** The recovery started from an empty state.

**Fix.** It keeps the state that it has, and applies every entry that is left.

**Test.** `Recovered.AStreamKeepsItsIntactValues...`.

**Cost.** A recovery writes the whole state twice, each time in one turn. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
