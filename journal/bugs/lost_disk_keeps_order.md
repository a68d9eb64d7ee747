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

It was measured with `bench/load/run nine --seconds 10`, which is full load on 9 brokers. The builds ran alternately, on a machine that
other work kept fully busy, so the figures are rough. The new build has other fixes too. No run had a wrong delivery.

| Delivery, in ms | Median, three runs | 99th percentile, three runs |
|---|---|---|
| 6f17164, one flush | 8.2, 16.9, 10.8 | 16, 82, 30 |
| Two flushes | 11.3, 24.6, 10.8 | 27, 82, 30 |

**Found by** the independent review of `6f17164`.

**Since then.** `flushes_before_delivery` is gone, so delivery always waits for both disks. See [no-unsafe-modes](../no-unsafe-modes.md).
