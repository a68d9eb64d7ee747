# A replacement gave way to the machine that it had replaced

**How it showed.** In seed 91012768 a broker froze and was replaced at the same address. The old machine woke, and it was the replacement
that exited with `broker_replaced`. No checker of deliveries failed.

**Cause.** The old process had run for three seconds, but had not finished its first check of etcd. Until then a process counted as [only
just started](two-machines-share-an-address.md). So it took a rank above its rival's, and went on raising its start to etcd's newest
revision.

**Fix.** A process no longer counts as just started once a peer has known it for `heartbeat_timeout`. It then gives way to a rival that this
peer names, and etcd's answers no longer raise its start.

**Test.** `RivalProcess.DisplacesOneThatHasBeenKnownForAWhile...`.

**Cost.** A process that waits for etcd can now be displaced by a very late greeting from its dead predecessor, as any other can, and is
then out of service for ten times `heartbeat_timeout`.

**What failed.** Raising the start only at etcd's first answer was tried first. That answer can itself come after the replacement. A process
that froze before any peer had met it is no different from one that starts later, and still takes the name.

**Found by** the simulator.
