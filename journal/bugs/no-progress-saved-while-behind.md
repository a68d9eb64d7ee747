# A reader that was behind saved no progress

**How it showed.** A subscriber with a backlog of 20,000 events handled 2,000 in each of three runs, and was given the
same 2,000 each time.

**Cause.** Checkpoints were spaced by the broker's clock, with one outstanding, so a whole replay lay before the first.
The client also reported a checkpoint only after all that it had read with it.

**Fix.** The edge also sends a checkpoint after every quarter of `chunk_bytes` (32 KiB) that it delivers on a
connection, and a replay pauses between entries to let it. The client reports a checkpoint before the events that follow
it.

**Test.** `CatchUpTest.AReaderThatConfirmsPartOfAReplayedBatchHasThatPartSaved`,
`CheckpointsTest.FollowTheBytesDeliveredButDoNotPileUpWithoutLimit` and
`BufferingApplication.HearsOfACheckpointBeforeTheEventsThatFollowIt`.

**Cost.** A busy connection has more checkpoints, and its sessions' offsets are logged more often. With over eight
sessions the spacing grows by 4 KiB for each. Up to 1,000 checkpoints, or 8,192 items, may be unconfirmed. Progress
within one log entry still cannot be saved, since its events share an offset.

**Found by** the independent review of `6f17164`.
