# A briefly full disk ended a sequenced publisher of new keys

**How it showed.** While another program used a holder's disk, a new key was refused with `quota_exceeded`, which ended its sequenced publisher.

**Cause.** The limit on last values follows the disk's free space, but was reported like the limits that only a setting lifts.

**Fix.** The disk's limit gives `disk_full`. A sequenced publisher waits, and tries again every two seconds.

**Test.** `Keeping.ASequencedPublishersNewKeyWaitsWhileAnotherProgramTakesTheDisk`.

**Cost.** On a disk that stays too small, such a publisher waits until room is made.

**Found by** an independent test of keys and replay.
