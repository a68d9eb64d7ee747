# A restored session gets events under its old filters before it is told

**Status: open.**

**How it shows.** A filter changes after the snapshots of its group's holders and before those of a stream's. After the restore, the session gets an event that only
the old filter accepts, and then `data_lost`.

**Cause.** Such a group's sessions are told only when they have caught up.

**Why it is not fixed.** Refusing them at once would withhold the events that the backup was restored for. Telling them at the last point of each stream that the
group's copy knows of has not been tried.

**Test.** `RestoreFaults.ASessionIsNotYetToldBefore...` is expected to fail.

**Found by** the developers, while they wrote [the design](../histories.md).
