# Another tenant's junk ended an absent session

**How it showed.** A tenant published events that nobody wanted. They filled the room behind another tenant's absent session, which was
ended.

**Cause.** A stream is kept whole from the oldest offset that any session needs, and a session was blamed for all of it.

**Fix.** By default publishes are refused instead ([partition-ends-a-session](partition-ends-a-session.md)). With `end-sessions`, the edge
reads again what a session keeps once its client has left, and tries its stored filters on each event (`BacklogSurvey`). The session is ended only if it is
owed more than half of those bytes, counted up to when the stream asked for its end.

**Test.** `SmallDisks.EndNoSessionByDefault`, `Retention.SparesAnAbsentSessionThatIsOwed...`,
`Retention.SparesASessionThatComesBackSlowly...` and `RetentionTest.ASessionIsNotEndedForAFlood...`.

**Cost.** All tenants' publishes are refused, and not only the rival's. So `end-sessions` no longer ends an absent session with narrow
filters. While a stream is over half of its room, an edge with such sessions that hold it back reads all streams unfiltered, for up to 5
ms of each turn. A session that is suspected of crashing a broker is not surveyed, and is spared.

**Found by** the independent review of `6f17164`.

**Since then.** Closed: `when_full` is gone, and no session is ended for room. See [no-unsafe-modes](../no-unsafe-modes.md).
