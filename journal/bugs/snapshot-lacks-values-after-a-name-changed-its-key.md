# A snapshot lacked values after a name changed its key

**How it showed.** A name went from the key `symbol` to `venue,symbol`. After a failover, a snapshot of one symbol was empty, and was not marked incomplete.

**Cause.** A table noted its key's first attribute only once, so the scan looked the symbols up among the venues.

**Fix.** A table that has had two first attributes is read whole. Taking the new attribute would not do, since a reader may be at an offset before the change.

**Test.** `LastValuesTest.AScanFindsTheValuesOfANameThatHasTakenAnotherKey`.

**Cost.** Snapshots of such a name read all its values, until its copy is next made from the stream's snapshot.

**Found by** an independent test of keys and replay.
