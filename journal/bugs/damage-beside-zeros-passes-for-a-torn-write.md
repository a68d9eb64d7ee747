# Damage to a last entry passed for a tear, or for another record

**How it showed.** Both holders stopped just after an acknowledgement, and that entry was damaged on both disks. The log went on without it in two cases: if its body filled a sector with zeros,
and if the damage turned its first fields into those of a record that could lie just there, such as another log's next entry.

**Cause.** A restart takes a blank sector in a bad record for one that was never written, and nothing showed that these zeros were meant. Nor did anything but the checksum of the whole cover the first fields.

**Fix.** Each record has a `check` after its body. It counts the sectors that the body fills with zeros, and has a 20-bit hash of that count and the first fields. A tear always adds a blank sector, so a bad record with
no more than its count was written whole. If the hash is wrong, the record counts as [a ruin](last-entry-with-ruined-fields-passes-for-a-torn-write.md), which may have been any log's entry.

Two other ways were rejected. Scrambling such a body would cost a copy at each read, and older versions could not read it. Doubting the fields of every bad record needs no new field, but would stop all idle logs for damage to any body.

**Test.** `ABadLastEntry.IsKnownToBeDamagedWithinABody...`, `.IsKnownToBeDamagedAnywhere...`, `.IsNotTakenForAnotherRecord...` and `.IsNeverCalledDamagedIfItIsTornAndHas...`.

**Cost.** Four more bytes for each record, a hash of 40 bytes, and a look at the start of each sector of its body. Older versions ignore the field, and their records keep the old rule.

**Found by** an independent test of the earlier fix, and the developers.
