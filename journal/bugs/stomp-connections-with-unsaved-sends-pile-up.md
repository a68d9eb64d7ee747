# Connections with unsaved SENDs pile up

**How it showed.** During an outage, closed STOMP connections with unsaved SENDs pile up until CONNECT is refused.
With one of two brokers paused and `stomp_bytes=32MiB`, the 257th got `quota_exceeded`. Afterwards all 256 events arrived, and CONNECT worked again.

**Cause.** Ending one would drop its SENDs.

**Fix.** None yet, and none can be complete. While a stream is down, each SEND that has been read must be kept or dropped, and
memory is bounded. So a long enough outage must refuse new work, which loses nothing.

**Tried and undone.** Closed connections without a `client-id` passed their SENDs to an earlier one with the same credential, and ended. Of 400 connections none was then refused, against 144.
But an independent test showed that the one which held them could be shed for its own large backlog: 0 of 30 small SENDs were published, against 30 before. A refusal is better than a loss.
A publisher that belongs to no connection would avoid that, and has not been tried.

**Test.** `Stomp.AConnectionWithUnsavedSendsStillKeepsItsPlaceThroughAnOutage`, which is expected to fail.

**Cost.** None.

**Found by** independent tests and reviews.
