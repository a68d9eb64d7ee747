# Conflation doubled the count of deliveries

**How it showed.** A conflating session got a few dozen of 1,000 events. `weir_deliveries_total` and its tenant's usage rose by 1,990.

**Cause.** `DeliveryWriter` counted what a round had held for a session, including replaced values and events that conflation later dropped.

**Fix.** A held event is counted when it is written to its connection. One that is discarded and replayed is therefore counted once too.

**Test.** `Keyed.OnlyWhatAConflatingSessionIsSentCountsAsDelivered`.

**Cost.** One pass over the headers of held frames.

**Found by** an independent test of keys and replay.
