# A last entry with ruined fields passed for a torn write

**How it showed.** Both holders stopped just after an acknowledgement, and the first or last bytes of that entry were overwritten on both disks. The log went on without it, and nobody was told.

**Cause.** A restart [called a bad record damaged](last-entry-taken-for-a-torn-write.md) only if both of its ends were intact. A ruined start does not even say whose entry it was.

**Fix.** In a file that was erased, a power cut leaves only new bytes and blank sectors. So a bad record there is damaged unless it has a blank sector or ends in a zero, and so are bytes that neither begin
like a record nor stop at a zero. If its fields are unreadable or fit no log, it counts as the next entry of every log whose last entry lies before it (`LogRestorer::note_ruin`). As before, a log waits only if both holders
suspect such an entry, or one does and the other's disk is lost.

**Test.** `AnOverwrittenLastEntry.*` and `ABadLastEntry.IsKnownToBeDamagedIf...`. The simulator's disks now erase a file before they reuse it, as the real ones do. Old contents are tried in the files of earlier releases, which have them.

**Cost.** If both holders stop and each has such bytes, every log that they share and that has had no entry since waits for `weir recover`, though most lost nothing. The files of 0.1.0 and 0.2.0 keep their old rule.

**What failed.** At first such bytes counted as one entry. An independent test ruined the last block of each disk, and the two began at different entries, so the log went on. They now stand for any number (`LocalLog::spoiled_at_most`).
The same test found that a body with a sector of zeros excused a ruined end. Damage within such a body was [fixed later](damage-beside-zeros-passes-for-a-torn-write.md).

**Wrong guess.** That one end of the record must be intact. A ruined sector takes both ends of a small record, and is the likelier damage.

**Found by** the developers, while they tested the earlier fix.
