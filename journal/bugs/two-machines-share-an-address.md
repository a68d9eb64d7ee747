# Two machines with one address both acted as the same broker

**How it showed.** A broker froze, and its host name or floating address was given to a replacement. When the old process woke, peers
took links from both in turn, and a stale copy could overwrite acknowledged events.

**Cause.** A name's tenure rises only at a new address, and nothing else put two processes in order.

**Fix.** Each process greets its peers with its *start*: etcd's revision when it started, and a rank. A peer refuses any process but the
latest that it has met. A process takes a higher rank if it finds a tie at a peer that never accepted it, or if it has only just started.
Any other marks its disk as displaced, starts again, and challenges the holder. It exits if that is alive, so two supervisors do
not pass the name to and fro. This needs no write to etcd, and covers a replacement that was given a copy of the old disk too.

**Test.** `Identity.AMachineThatWakesExitsIf...`, `OfTwoMachinesThatRunWithOneAddress...` and `ADisplacedMachineGetsTheNameBack...`, and `RivalProcess.*`.
The simulator's round `replaced` now passes on the address in some runs.

**Cost.** The greeting has two more fields, and the journal's enrolment one. A process that is wrongly taken for the earlier one, which
takes a late greeting from a dead one or an etcd that has gone back, is out of service for ten times `heartbeat_timeout`.

**Later.** Peers keep starts only in memory, so two processes ran side by side for as long as no peer met both. Now each [records itself in etcd](machine-replaced-at-its-own-address-is-not-counted.md), and
steps aside once another has (`Identity.AMachineWhoseAddressHasPassedOn...`). One that reaches neither etcd nor such a peer cannot know, and can change no placement.
Both also run while the later reaches too few witnesses to use etcd (`Identity.ExpectedToFailAMachineWhose...`). Stopping the earlier then would leave neither able to work.

**Why that is left.** No fix was built. Unchecked writes to etcd are the later one's only way to be heard, and it would make the same ones if it were about to die, or were a stale clone that someone had started by mistake.
It can serve nobody until it reaches the witnesses, and the earlier one may be the very witness that keeps the other side working. So obeying such a write would trade a broker that serves for one that cannot.

**What failed.** At first a process lost a tie at any peer to which it had made a link. But the broker with the lower id makes the link
before the other has judged its greeting, so an ordinary restart could lose to its dead predecessor. Now the peer must have sent a heartbeat.

An old machine that restarted while it was cut off [counted as the later](replacement-at-the-same-address-is-forgotten.md).

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
