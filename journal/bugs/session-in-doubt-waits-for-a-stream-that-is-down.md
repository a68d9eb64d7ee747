# A session with a gap was neither told nor served while a stream was down

**How it showed.** After a restore of snapshots, a session that might have lost a change got no later events. Nor was it told why until every stream was back.

**Cause.** It was told only once it had read every stream up to a fence.

**Fix.** Streams that leave that fence unanswered for a second or two are passed over (`CatchUp::check_streams_in_reach`). The session keeps its offsets in those, so the process that accepts the gap gets their events.

**Test.** `PartialRestore.TellsASessionInDoubt...`.

**Cost.** If such a stream has a gap too, the session is told of that separately.

**Found by** an independent test of restores.
