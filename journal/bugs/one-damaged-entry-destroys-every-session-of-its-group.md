# One damaged entry destroyed every session of its group

**How it showed.** `weir recover` demanded `--empty`.

**Cause.** Only a stream could go on across a hole.

**Fix.** The intact entries are applied, and every session is told and may accept the gap. Sessions' numbers are no longer used again at once, so that none takes the notes of another.

**Test.** `NewerThanTheSnapshot.ASessionGroupGivesUpOneEntry...`.

**Cost.** The entries beyond the hole are read in one turn. See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
