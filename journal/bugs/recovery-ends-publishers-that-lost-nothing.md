# A recovery ended publishers that had lost nothing

**Found by** the developers, while they made a recovery [keep intact events](recover-gives-up-intact-events.md).

**How it showed.** One entry that was newer than the stream's snapshot was damaged on both holders. After `weir recover`, every open publisher of the stream ended with `data_lost`, though the entry held only another's event.

**Cause.** The lost entry might have given any name to another process, and nothing that was left said otherwise. So the recovery marked every name's holder as unknown.

**Fix.** Each entry with events says how many entries before it opened no name. If the first such entry after a hole covers the hole, no name changed hands in it. A process then keeps its name if its event IDs
go on without a gap (`SurvivingPublishers`). One that has sent nothing since [is still told](survivor-of-a-recovery-publishes-an-event-twice.md).

**Not chosen.** Logging each publisher's claim with its requests would take about ten bytes for each publisher in each entry.

*Wrong guess:* that no fix was possible. The argument held only for what the log stored then.

**What remains.** Everybody is still told if no event follows the hole, if a name was opened in it or before the next event, if the epoch changed there, or if the recovery is interrupted or `--empty`.
In the first case no record can help, since the lost entry may be a takeover and nothing follows it (`NewerThanTheSnapshot.APublisherThatTheLostEntryFenced...`). A publisher that opened its name again after the hole is told too.

**Test.** `OpenPublishers.*`, of which `.AreStill...` are expected to fail. They replace an expected failure that asked for the wrong thing: its publisher's own event was the lost one, and such a publisher is still told.

**Cost.** Two to five bytes in each entry that has events, in a field that earlier releases ignore. Entries that they wrote prove nothing.
