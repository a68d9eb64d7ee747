# Connections with unsaved SENDs pile up

**How it showed.** During an outage, closed STOMP connections with unsaved SENDs pile up until CONNECT is refused.

**Cause.** Ending one would drop its SENDs.

**Fix.** None yet.

**Test.** `Stomp.AConnectionWithUnsavedSendsStillKeepsItsPlaceThroughAnOutage`, which is expected to fail.

**Found by** independent tests and reviews.
