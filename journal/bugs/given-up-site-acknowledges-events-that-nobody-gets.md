# A site that was given up went on acknowledging events

**How it showed.** Ten acknowledged events reached nobody, and nobody was told.

**Cause.** Two holders in one site needed no word from outside it.

**Fix.** They stop after a minute without one, and the recovery waits for that. The design entry lists the partitions that this does not cover.

**Test.** `Recovered.AStreamWhoseSiteIsOnlyCutOff...`.

**Cost.** A site that is cut off stops acknowledging after a minute, and giving it up takes 65 s. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
