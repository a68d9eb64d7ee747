# A snapshot that took ten seconds started again for ever

**How it showed.** One session asked for 400 snapshots of 500,000 keys. At the stream's primary it had them in 23 s. At an edge in another site it had none
after 90 s and nine restarts.

**Cause.** A link between brokers closes once nobody has wanted it for a few seconds. Replays and uplinks each said that they wanted theirs, and `Query` did not.
Its link closed under it if nothing else used that.

**Fix.** `FlowTable` keeps the link of every attached `ChildEnd`, once in each round of housekeeping. The two other calls are deleted. One more call in `Query`
would have mended this case too, and left the next kind of flow to forget it again.

**Test.** `Keyed.ASnapshotThatOutlastsAnIdleLinkIsNotStartedAgain`.

**Cost.** One pass over a broker's flows in each heartbeat interval.

**Found by** an independent test of overload.
