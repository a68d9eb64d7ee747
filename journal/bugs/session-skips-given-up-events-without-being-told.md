# A session skipped given-up events without being told

**How it showed.** It got events 1 to 4 and 9 to 16.

**Cause.** A placeholder lies at the end of its range, and a read that ended inside the range never looked at it.

**Fix.** A read looks at every entry whose range it enters.

**Test.** `Recovered.AReadThatEndsInsideALostRange...`.

**Cost.** None. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
