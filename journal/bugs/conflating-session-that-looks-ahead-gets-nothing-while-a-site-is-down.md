# A conflating session that was looking ahead got nothing while a site was down

**How it showed.** A site went down while a resumed session was [looking ahead](conflating-sessions-next-process-gets-older-values.md) in one of its streams. The session got no event of any stream until the site returned.

**Cause.** A look-ahead queues nothing, and ended only when every queued stream had been read far enough.

**Fix.** The queued updates of a stream that is out of reach are dropped, and its replay goes back to before them.

**Test.** `Conflating.ALookAheadInAStreamThatIsOutOfReachHoldsUpNoOther`.

**Cost.** Those events are read again.

**Found by** an independent test of keys and replay.
