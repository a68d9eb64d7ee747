# A drained broker is no spare witness

**How it showed.** A simulated run broke `progress`. Of four brokers, one was drained but running, one was dead for good, and the disk of a third then hung.
Its logs waited until the disk worked again. Nothing was lost.

**Cause.** A drained broker may be a witness only if fewer than three brokers are in service, and a dead broker counts as in service until it is retired. So
the dead one stayed a witness, and the hung disk left one witness of three.

**Fix.** None yet. Retiring the dead broker, or undoing the drain, gives the cluster a third witness again.

**Test.** `SharedHosts.ADrainedBrokerDoesNotYetStandIn...`, which is expected to fail.

**Cost.** None.

**What failed.** No change has been tried. Who may be a witness now follows from the membership alone, so that all brokers agree on it. A fix would make it
depend on who seems to be alive.
