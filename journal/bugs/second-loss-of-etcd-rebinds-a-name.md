# A second loss of etcd bound a name anew

**How it showed.** In the simulator, etcd was wiped a second after a rebuild. A process then opened an existing session, and got a
new, empty one in another session group.

**Cause.** Just after a rebuild a broker knows of no write in the new generation, so its compare-and-swap could bind the name in
the wiped etcd. Nobody acted on that. But at the next rebuild every broker reported that etcd had lost nothing, because none had a
write to look for. The false binding had the higher revision, and was carried over.

**Fix.** A broker that knows of no write says so in its "done" key. Old values displace what the brokers know only if some broker
found its newest write, and none missed one.

**Test.** `AgainBeforeAnyBrokerHasUsedTheRebuiltEtcdDoesNotRebindAName` in `tests/sim/stories/etcd_loss_test.cpp`.

**Cost.** The "done" keys have a third value. A broker that does not know it takes it to mean that writes were lost, which is the
cautious reading.

**Found by** the simulator.
