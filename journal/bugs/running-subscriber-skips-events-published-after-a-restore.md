# A running subscriber skipped events that were published after a restore

**How it showed.** It silently missed 100 events that were whole on both disks.

**Cause.** Its position had offsets of epochs that the restored streams had not reached again, and the edge skipped to them.

**Fix.** A position names the start of each stream. One of another start is not used, and is shown to the stream as evidence.

**Test.** `Restore.ARunningSessionSkipsNoLaterEventInSilence`.

**Cost.** See [the design](../histories.md).

**Found by** an independent test of backup, restore and recovery.
