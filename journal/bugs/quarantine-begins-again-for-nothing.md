# A quarantine that had ended began again though no broker had died

**How it showed.** On a starved machine, `shedding_test.py` gave up waiting for a quarantine to end. The log showed five quarantines in a row,
with no death since the first.

**Cause.** The two deaths stayed on the session's record until a load had finished. If the first load after the quarantine was interrupted,
by a reconnection or a failback, they counted again.

**Fix.** A load that begins after a quarantine leaves only one death on the record. So it takes one more to begin another quarantine.

**Test.** `OpeningTest.AQuarantineThatHasEndedBeginsAgainOnlyIfAnotherBrokerDies`.

**Cost.** None. A session that really kills brokers still costs one for each quarantine.

**Found by** an end-to-end test on a busy machine.
