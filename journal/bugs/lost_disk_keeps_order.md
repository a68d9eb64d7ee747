# A lost disk repeated or reordered events

**How it showed.** One holder of a stream lost its disk as the other crashed. A subscriber that had restarted then got an event
again after a clean close, or got one publisher's events out of order. The simulator's checkers excused it.

**Cause.** An event was delivered as soon as one disk had it. When that disk was lost, the log forgot the event, and the
publisher sent it again to a new place in the log.

**Fix.** `flushes_before_delivery` is 2 by default, so an event travels only when both disks have it. The checkers make no
exception at that setting, which seven simulated runs in eight now use.

**Test.** `ADiskIsLostAsItsPartnerCrashes.*`, and `ReplicaTest.AnEntryCommitsOnlyWhenItIsOnBothDisks`.

**Cost.** Delivery waits for the slower of two flushes instead of the faster. A disk that hangs now holds up deliveries as well
as acknowledgements, until the log has left it. No format changes.
