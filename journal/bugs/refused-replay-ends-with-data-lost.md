# A refused replay ended with `data_lost`

**Found by** the simulator, in seed 82006838 with `--keys`.

**How it showed.** A broker that was short of memory refused a replay's first filter, and dropped the connection before it had said so. The process came back, and was told `data_lost` in place of `quota_exceeded`.

**Cause.** [A refused replay's session is erased](replay-goes-on-without-a-refused-filter.md), and the reason was only in the frames that were lost.

**Fix.** The entry that erases the session notes the process and the code. A group keeps its latest 256 such notes, through failovers and snapshots. A process that returns gets that code for each of its changes, and as its ending.

**What was not done.** A replay that finds its session gone could simply begin again. But without a note it cannot tell a refusal from an operator's deletion, which it would then undo.

**Test.** `ARefusedReplay.EndsWithItsFiltersCode...` and `SessionTable.ASnapshotKeepsTheLatestRefusals...`.

**Cost.** A new note in a group's log, and one more field in Ended. The repeated answer has the code, but not the first one's message. A process that stays away while 256 more replays are refused in its group still gets `data_lost`, with a message that names a refusal as a possible cause.
