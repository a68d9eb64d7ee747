# A client that froze in a snapshot never expired

**How it showed.** With `session_limit` at 5 s, a subscriber was stopped halfway through its snapshot. A minute later it still held the stream back, and publishes were refused.

**Cause.** Rows stop well before a connection counts as backed up, and a session with an open change batch is sent no checkpoint. So `Retention` found nothing to blame it for.

**Fix.** The session notes that its snapshot waits for its reader, and such rounds count toward its limit.

**Test.** `Keyed.AClientThatStopsReadingItsSnapshotReachesItsTimeLimit`.

**Cost.** A client that needs longer than its time limit to read a snapshot of a busy stream is ended.

**Found by** an independent test of keys and replay.
