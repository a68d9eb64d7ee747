# A stream's large snapshot passed for one of version 0.1.0

**How it showed.** In a unit test only. A table that was read from a snapshot believed that it had names of 0.1.0. That [can have a sound replay refused](replay-of-kept-events-is-refused-after-an-upgrade-from-0.2.0.md).

**Cause.** An entry can join a snapshot before its publisher's record. The stand-in that is made for it has no edition, as the records of 0.1.0 have none.

**Fix.** Stand-ins do not count.

**Test.** `PublisherTableSnapshot.AnEntryAheadOfItsNamesRecordIsNoSignOfTheFirstRelease`. `test_all_that_the_second_release_kept_is_replayed_after_each_restart` looked for omissions across an upgrade, and found none.

**Cost.** None.

**Found by** the developers, by reading.
