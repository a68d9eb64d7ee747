# A restored session got events under its old filters before it was told

**How it showed.** A filter changed after the snapshots of its group's holders and before those of a stream's. After the restore, the session got an event that only
the old filter accepts, and then `data_lost`.

**Cause.** Such a group's sessions were told only when they had caught up. Nothing in the group's copy said how far the streams had come when it was made.

**Fix.** A group that has sessions logs the offsets before which all its changes are logged (`SessionTable::Settled`). A session that may have lost a change is stopped at the first
event beyond those, and gets the rest once it accepts the gap. Telling it at once would be simpler, but would withhold the events that the backup was restored for.

**Test.** `PartialRestore.TellsASessionBefore...` and `PartialRestore.GivesASession...`.

**Cost.** One small entry for each such group and `watermark_interval`, while events flow. Events of the last moments before the snapshot come after the notice. If a stream has lost
events beyond them, the session is told of that separately.

**Found by** the developers, while they wrote [the design](../histories.md).
