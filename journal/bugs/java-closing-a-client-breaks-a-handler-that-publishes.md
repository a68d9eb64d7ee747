# Closing a Java client broke a handler that publishes

**Found by** an independent test of the clients.

**How it showed.** The handler threw, so its session was abandoned, and the next process repeated events.

**Cause.** Publishers were closed while sessions still delivered.

**Fix.** Sessions end first.

**Test.** `handlersPublishWhileTheClientCloses` in `tests/end_to_end/packages/Cases.java`.

**Cost.** None.
