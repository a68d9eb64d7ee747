# A broker that had just died displaced a witness whose disk was slow

**How it showed.** Seed 81000107 of the simulator broke `recovery`, with the timing of [a trial change to the lease](slow-clock-prolongs-a-lease.md). Of four brokers on three
hosts, one had a slow disk. The host with two brokers was then lost for good, and contact with etcd broke for a moment. The slow disk recovered, but the two brokers
that were left waited for ever for both of the lost ones as witnesses, and status asked for `weir rebuild-etcd --without`. Nothing was lost.

**Cause.** [An earlier fix](dead-broker-becomes-a-witness.md) made a new witness show life before it displaces a running one, but not if that one's disk is slow. So a broker that
had lost power, and had not yet been silent for long, was chosen. After a break in contact with etcd a broker needs more than half of the new set too, even to abandon it.

**Fix.** The exception is gone. Only a witness that is down is replaced without that sign of life.

**Test.** `SharedHosts.AHostThatHasJustLostPowerDisplacesNoWitnessWhoseDiskIsSlow`, which needs no change to the lease to fail. The seed passes too.

**Cost.** Replacing a witness whose disk hangs waits for the newcomer's next heartbeat. No format changes.

**Later.** If the disk stayed slow and the newcomer was alive, two of three witnesses still came to share a host after `failback_delay`. A slow witness still answers checks, so it now stays
unless its replacement is as safe against the loss of a host (`SharedHosts.ASlowWitnessIsNotDisplaced...`). If another witness dies meanwhile, its replacement waits for that slow disk.

**Found by** the simulator.
