# A site that was given up went on acknowledging events

**How it showed.** Ten acknowledged events reached nobody, and nobody was told.

**Cause.** Two holders in one site needed no word from outside it.

**Fix.** They stop after a minute without one, and the recovery waits for that. The design entry lists the partitions that this does not cover.
At first any word from outside revived a lease that had run out, so waiting events were acknowledged as the cut healed. [Another bug](recover-site-gives-up-before-the-lease-ends.md)
hid that from the reproduction. Now it takes a reading of the placement from etcd.

**Test.** `Recovered.AStreamWhoseSiteIsOnlyCutOff...`.

**Cost.** A site that is cut off stops acknowledging after a minute, and giving it up takes 65 s. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
