# An acknowledged replay was trimmed during a partition

**How it showed.** With `keep` at 20 s, a session began a replay of 2,000 events, and its site was cut off for 30 s just afterwards. It was then told `data_lost`.

**Cause.** The replay was acknowledged before any stream knew that its group's low watermark had fallen. Until then only a timer of 14 s in the primary's memory kept the
events.

**Fix.** Before the replay is logged, the edge lowers the group's low watermark, and each stream logs that the group's reports so far may be too high (`HoldStart`,
`ReplayBegun`). Every primary of the stream then keeps the start until a later report comes. The timer is gone.

**Test.** `Replaying.ItsEventsAreKeptThoughItsSiteIsCutOffAtOnceAndTheStreamFailsOver`, and `replay.pml`.

**Cost.** A replay takes one more round trip, and one small entry in each stream that has events for it. A stream whose disk is exhausted refuses the start. There is a
new frame and a new note.

**Other options.** Waiting for the lowered report to arrive would not do, since a new primary may hear [an older report](woken-edge-has-an-acknowledged-replay-trimmed.md)
first. Holding the whole stream until the next report would save the round trip, but frequent replays would then keep it from ever being trimmed
(`Replaying.AStreamIsTrimmedThoughReplaysKeepBeginning`).

**Found by** an independent test of keys and replay.
