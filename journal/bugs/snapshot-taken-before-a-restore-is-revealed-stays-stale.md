# A snapshot that was taken before a restore was revealed stayed stale

**How it showed.** A new session took a snapshot after a restore, before any running client had reconnected. It showed a value that had been replaced, and was not told when the loss came to light.

**Cause.** A stream's late notice concerned only sessions that had read across the break. A group's break spared those that are temporary or were made since with `create`.

**Fix.** A snapshot rests on the whole of every stream, so `SessionTable::SnapshotTaken` makes its session count as having read from the start. Any loss that is found later then concerns it.

**Later.** An independent test of that fix found snapshots and replays that had waited for the last stream, and ran just before the verdict on a suspected restore. Their group had its break already, so no other followed.
They now heed a restore that is still in question too (`LateNotice.SnapshotsAndReplaysThatWaited...`). If it turns out to be one log's loss, those of that moment have been told needlessly.

**Rejected.** Telling every session that wants leaves would tell an older one twice, and would miss a snapshot without leaves.

**Test.** `LateNotice.ASessionIsToldIfItTookASnapshot...` and `LateNotice.SoItIs...`.

**Cost.** One small note for each batch of changes that takes a snapshot. Such a session is also told of a late loss in its own group that it is too new to have suffered.

**Found by** an independent check of clients' records across restores.
