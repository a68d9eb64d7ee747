# Connections with unsaved SENDs pile up

**How it showed.** During an outage, closed STOMP connections with unsaved SENDs pile up until CONNECT is refused.
With one of two brokers paused and `stomp_bytes=32MiB`, the 257th got `quota_exceeded`. Afterwards all 256 events arrived, and CONNECT worked again.

**Cause.** Ending one would drop its SENDs.

**Fix.** Once its close has timed out, a connection without a `client-id` passes its SENDs to an earlier one with the same credential, and ends. That one takes up to 64 KiB,
and publishes them after its own. They count as kept memory until then, since full buffers would slow the tenant's subscribers and in the end drop them.
At ten connections a second, 144 of 400 were refused before, and now none is.

**What remains.** SENDs that a broker may have seen cannot move, since they could be saved twice. Those of a `client-id` need its name and their connection's rank, so each would still need
a publisher of its own. Opening those one at a time has not been tried. No fix can be complete: memory is bounded, so a long enough outage must refuse new work, which loses nothing.

**Test.** `Stomp.OneClosedConnectionPublishesTheSendsOfMany...` and the two after it. `Stomp.AConnectionWithUnsavedSendsStill...` has a `client-id`, and is expected to fail.

**Cost.** SENDs that were passed on wait for the other connection's stream too.

**Found by** independent tests and reviews.
