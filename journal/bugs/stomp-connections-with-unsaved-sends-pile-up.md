# Connections with unsaved SENDs pile up

**How it showed.** During an outage, closed STOMP connections with unsaved SENDs pile up until CONNECT is refused.
With one of two brokers paused and `stomp_bytes=32MiB`, the 257th got `quota_exceeded`. Afterwards all 256 events arrived, and CONNECT worked again.

**Cause.** Ending one would drop its SENDs.

**Fix.** None yet, and none can be complete. While a stream is down, each SEND that has been read must be kept or dropped, and
memory is bounded. So a long enough outage must refuse new work, which loses nothing. The refusal could come much later, if such
connections handed their SENDs to a shared publisher and gave up their places. That has not been tried.

**Test.** `Stomp.AConnectionWithUnsavedSendsStillKeepsItsPlaceThroughAnOutage`, which is expected to fail.

**Cost.** None.

**Found by** independent tests and reviews.
