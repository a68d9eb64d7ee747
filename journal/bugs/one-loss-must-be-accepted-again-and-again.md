# One loss had to be accepted again and again

**How it showed.** A session was told `data_lost` twelve times for one recovery.

**Cause.** A relay's cache cut the lost range into many.

**Fix.** A relay drops a stream's cache when that tells of a loss.

**Test.** `Recovered.ARelaysCache...`.

**Cost.** Given-up events that were still cached are not delivered. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
