# Status overlooked a dead witness

**How it showed.** `EtcdLoss.AnyOneBrokerOfAFewMayDie...` kills three of five brokers in turn, each during a break in etcd. It had been
given a wait until the dead broker was no longer a witness. Without that wait it stalls at 32 of 200 starting moments, because two of the
three witnesses are then dead. That limit is [documented](../../docs/promises.md), but status did not show it. If each dead
broker was retired at once, then at 23 of those moments status was healthy, for about 300 ms, before that broker had been replaced as a
witness. A third death then stalled the cluster.

**Cause.** Status took no account of a witness that is retired, and witnesses can be replaced later than the logs are.

**Fix.** The witness in charge reports a risk while a retired broker is a witness, the others cannot spare one of their number, and a better
set exists.

**Test.** `EtcdLoss.StatusWaitsForADeadWitnessToBeReplaced`.

**Cost.** Status fails for that much longer.

**Found by** a reviewer of the changes to the fault tests.
