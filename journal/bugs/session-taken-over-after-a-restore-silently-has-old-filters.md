# A session that was taken over after a restore silently had old filters

**How it showed.** The first process was told `fenced`, and the second nothing.

**Cause.** Both had the same count in their claims, and only a higher count showed a loss.

**Fix.** Two claims with one count show it too, and the first process's receipt puts the group's sessions in doubt.

**Test.** `RestoreAndTakeovers.*`.

**Cost.** See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
