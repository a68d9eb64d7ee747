# A drained broker was no spare witness

**How it showed.** A simulated run broke `progress`. Of four brokers, one was drained but running, one was dead for good, and the disk of a third then hung.
Its logs waited until the disk worked again. Nothing was lost.

**Cause.** A drained broker could be a witness only if fewer than three brokers were in service, and a dead broker counts as in service until it is retired. So
the dead one stayed a witness, and the hung disk left one witness of three.

**Fix.** If just two of the brokers in service have been up for `failback_delay`, a drained broker that is running stands in as the third witness. It gives way as
soon as a third is up again. The other two can do without it, so it may still be stopped.

**Test.** `SharedHosts.ADrainedBrokerStandsInForADeadWitness` and `SharedHosts.ADrainedBrokerThatStandsIn...`. The simulator also insists on
the stand-in before its next round. It used not to, and in small-disk seed 61012002 it killed a second of three witnesses within `failback_delay` of the first.

**Cost.** While any broker is drained, each witness keeps links to up to three of the others. If the stand-in is stopped and a second witness then fails, it no longer
helps to start the dead broker: one of those two must be started.

**What failed.** Keeping the stand-in when only one broker in service is left. That one could not have gone on once the drained broker was stopped.

**Found by** the simulator.
