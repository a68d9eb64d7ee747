# An upgraded cluster told new sessions `data_lost`

**How it showed.** That happened once etcd was emptied, though nothing had ever been lost.

**Cause.** Version 0.1.0 founded some groups with a count of one reset.

**Fix.** A reset counts only if the group has also skipped the epochs that one does.

**Test.** `Recovered.AGroupThatWasFoundedWithACountOfResets...`.

**Cost.** None. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
