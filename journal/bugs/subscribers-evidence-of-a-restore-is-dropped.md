# A subscriber's evidence of a restore was dropped

**How it showed.** Absent sessions were not told if the subscriber had reconnected, was itself ended, or read over 63 streams.

**Cause.** Opened had no receipt, a position was read only after a successful Open, and its token had outgrown its limit.

**Fix.** Opened has one, the position is read first, and clients that take receipts take longer tokens.

**Test.** `Restore.AProcessThatHasChangedNothing...`, `Restore.AProcessThatIsEnded...` and `Restore.APositionIsEvidence...`.

**Cost.** None. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
