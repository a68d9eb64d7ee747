# A STOMP SEND was overtaken while its tenant was throttled

**Found by** an independent test of the fixes to standbys. No release had this.

**How it showed.** A connection with a `client-id` and a sequence had a SEND waiting for its tenant's rate. A later connection at another broker fenced it, and that SEND was never published.

**Cause.** A fix had begun to drop the empty frames of a sequenced channel that would have to wait. But a gateway sends such frames to keep its turn for the name.

**Fix.** Those of a ranked channel are queued, as before.

**Test.** `SignsOfLife.KeepARankedHoldersTurnWhileItsTenantIsOverItsRate`, which fails without the fix. The first reproduction now passes.

**Cost.** Each such frame takes a turn in its tenant's queue, as it did in 0.2.0.
