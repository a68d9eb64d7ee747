# A snapshot stopped all deliveries while a site was cut off

**How it showed.** Sessions that had just asked for a snapshot when another site was cut off got no events, not even their own site's, until it was back.

**Cause.** Once a change's fence has passed, all its session's events are held until every stream has answered. A query that had had no page never failed.

**Fix.** If a stream is out of reach two seconds after the snapshot began, the session is redirected, as for a query that fails halfway. Its change then waits behind a fence, and the other streams flow.

**Test.** `Keyed.ASnapshotWhoseStreamIsOutOfReachHoldsNoEventsBack`.

**Cost.** The rows that were sent are sent again.

**Found by** an independent test of keys and replay.
