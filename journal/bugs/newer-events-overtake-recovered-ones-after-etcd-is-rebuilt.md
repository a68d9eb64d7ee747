# Newer events overtook recovered ones after etcd was rebuilt

**How it showed.** One process saw a publisher's IDs fall.

**Cause.** The recovery kept the events but not their names, so the name was given another stream.

**Fix.** Every name that has a record or an event left stays in the table, marked as lost.

**Test.** `Recovered.AStreamKeepsTheNames...`.

**Cost.** None. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
