# A broker was ready while its log was damaged beyond repair

**How it showed.** `/readyz` gave 200 on such a primary. No release had this.

**Cause.** [A primary with a complete backup](moves-are-slow-far-from-etcd.md) had been made to count as ready, whatever the state of its own copy.

**Fix.** It does not while that is being repaired.

**Test.** `DamagedDisk.AnEntryThatNoCopyCanSupply...`.

**Cost.** None.

**Found by** an independent test of that change.
