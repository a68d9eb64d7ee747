# A replay from an ID in a burst delivered earlier events

**How it showed.** `weir sub --from quotes:11800` began with `quotes:11228`.

**Cause.** The ID was turned into a time, which several entries of a burst share. Only the first of them was checked for earlier events.

**Fix.** In its own stream, the replay begins at the entry that has the ID.

**Test.** `Replaying.AnIdInABurstIsTheExactStart`.

**Cost.** None.

**Found by** an independent check of recorded requests.
