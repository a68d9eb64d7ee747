# A name without values refused a new key

**How it showed.** A name deleted its only value. A process that gave another key was refused for as long as the stream was quiet.

**Cause.** `KeyWriter::key_for` asked whether the name had a table. A deleted key stays in its table until its history is forgotten, which differs between the copies.

**Fix.** It asks whether the table has any value. Conflation now tells the two keys apart, so that a new value does not replace the deletion of an old one that is spelled alike.

**Test.** `Keyed.ANameWhoseValuesWereAllDeletedTakesAnotherKey` and `ConflationQueue.AValueOfANewKeyLeavesTheDeletionOfAnOldOne`.

**Cost.** None.

**Found by** an independent test of keys and replay.
