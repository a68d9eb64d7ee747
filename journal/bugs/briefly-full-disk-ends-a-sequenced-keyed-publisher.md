# A briefly full disk ended a sequenced publisher with a key

**How it showed.** Another program filled one disk for a few seconds. Feeds that only updated known keys were ended with `quota_exceeded`. No release had this bug.

**Cause.** The [new limit on last values](burst-of-keyed-updates-fills-the-disks-for-good.md) follows the room on the disk, so it fell below the table's size.

**Fix.** A known key that grows by up to an eighth and 64 bytes is held only to the limits of memory and `last_value_bytes`. A new key at such a moment is still refused, which is a known issue.

**Test.** `LargeTable.AKnownKeyMayGrowALittle...`.

**Cost.** None.

**Found by** an independent test of that fix.
