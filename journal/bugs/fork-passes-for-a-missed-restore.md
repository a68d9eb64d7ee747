# An etcd that lost a rebuild passed for a missed restore

**How it showed.** In seed 910245 of `weir_sim --forks`, two brokers exited with `folder_missed_a_restore`, and the next rebuild waited for them. It needs no fork: restoring etcd just after a rebuild does the same.

**Cause.** A broker had been down while a stream started. It came back, helped to rebuild etcd, and then read an etcd that was a generation behind. It had not used etcd since its start, so it took its own folder for one of another history.

**Fix.** A process that has joined a rebuild no longer makes that check. It has passed it or had no need of it, and what it knows is in etcd already.

**Test.** `ForkedEtcd.ABrokerThatStartedDuringARebuild...`, and `Simulation.ABrokerThatHasJustRebuiltAForkedEtcd...`, which runs the seed.

**Cost.** None.

**After a restart.** A broker that also restarted at that moment still exited. Its folder now records when it last took part in a rebuild, and only a stream's start after that time counts against it
(`LateNotice.ABrokerThatRestartsAsEtcd...`). Like the rest of this check, that needs the clocks to be roughly right.

**Later.** In plain seed 1320528, a broker with an emptied disk heard of a confirmed write from its peers, and etcd was restored before it had finished a check. It exited in the same way. A folder now remembers that verdict, so it
stayed out. The check is therefore not made by a process that has enrolled, for which etcd must have had all that its folder knew of (`Simulation.ABrokerWithAnEmptiedDisk...`).

**Found by** the simulator.
