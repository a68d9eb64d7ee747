# A busy conflating session never had its offsets stored

**How it showed.** A live subscriber with `--conflate 8s` was sent 8 MB of events without keys a second, and read them all. Its lag grew for ever, nothing was trimmed, and it got `session_expired`.

**Cause.** No checkpoint passes a conflation queue, so such a session's offsets are those of its last timed flush. A full queue is sent in the middle of a round, where no offsets are known, and that put off the timed flush each time.

**Fix.** The `Diversion` remembers how far the session had got at its last routine visit. Once a full queue has been sent, all up to there has, so the next checkpoint has those offsets.
It names the session as left out, since the client has more. Keeping the timed flush on time instead would send a key twice within an interval.

**Test.** `Conflating.ASessionWhoseQueueKeepsOverflowingHasItsOffsetsStored`.

**Cost.** None to speak of.

**Found by** an independent check of recorded requests.
