# A stream was not trimmed after a silent session had expired

**How it showed.** In seed 132075690 of the simulator, a session that confirmed nothing was ended on time. But one stream had still not been trimmed 25 s later. Deliveries went on, and
the seed reported no lost event and no wrong answer.

It was one of five failures in 100,000 fresh seeds at `f8152a97`. The others were [bursts-are-blamed-on-the-client](bursts-are-blamed-on-the-client.md), two of
[publisher-waits-long-for-room](publisher-waits-long-for-room.md), and seed 132062003, which looks like [client-knows-only-replaced-brokers](client-knows-only-replaced-brokers.md).

**Cause.** Another session had closed, and its group had then moved, which gives it 10 s to return. Each round was counted as 115 ms, but took 411 ms.

**Fix.** A round counts for as long as it took. See [no-unsafe-modes](../no-unsafe-modes.md).

**Test.** `Retention.EndsASessionOnTimeThoughRoundsAreSlow`.

**Cost.** None.

**Found by** the simulator.
