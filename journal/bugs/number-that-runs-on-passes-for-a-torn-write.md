# A ruin among a last entry's numbers passes for a torn write

**Found by** an independent test of [an earlier fix](last-entry-with-ruined-fields-passes-for-a-torn-write.md).

**How it showed.** Both holders lost power just after an acknowledgement, and their last entry was overwritten with 0xFF from among its first fields to its end. The event was lost, and nobody was told.

**Cause.** The reader of a number that runs on for over ten bytes skipped all that was left. So the fields seemed to end with the bytes, as they do in a write that was cut short.

**Fix.** Such a number ends the fields where it begins, and the record counts as ruined.

**Test.** `ABadLastEntry.IsKnownToBeDamagedIfANumberAmongItsFieldsRunsOn`, seen failing without the fix. The first reproduction now has the log wait.

**Cost.** None beyond that of the earlier fix.
