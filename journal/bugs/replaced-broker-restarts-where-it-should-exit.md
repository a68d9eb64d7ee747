# A replaced broker started again where it should have exited

**How it showed.** A paused broker was replaced at another address, and woke while it could not reach etcd. In 4 seeds of 40 it started again and then waited for etcd, where it should have exited.

**Cause.** etcd's watch had already sent it [its successor's record](machine-replaced-at-its-own-address-is-not-counted.md). If it read that before a peer's answer, it stepped aside as for a rival at its own address.
A process that starts again greets no peer until it has read the membership.

**Fix.** A record with a later tenure stops the broker as replaced, as a peer's word of that tenure does.

**Test.** `Identity.AReplacedBrokerThatWakesExitsIfAllThatItHearsOf...`.

**Cost.** None.

**Found by** `Identity.AReplacedBrokerThatWakesExitsEvenIf...`, when [another fix](replacement-at-the-same-address-is-forgotten.md) changed the simulator's random delays.
