# A stopped cluster could not start without one of three sites

**How it showed.** All brokers stopped, and a site with two of the five witnesses stayed away. The others waited for `weir rebuild-etcd --without`.

**Cause.** Since [an earlier fix](etcd-faults-that-witnesses-miss.md), a check may not rest on one witness that has just started. Two sets of three among five may share only one.

**Fix.** There are six witnesses where the brokers allow it, and four must confirm or check. Any two such sets share two, so any two sites can start. For the same reason three of four must now confirm,
which closes the case of a forgetful witness there. A set that would tolerate fewer failures is still not chosen, as with two hosts. The root says which rule a set has, so the sets of earlier releases keep
theirs until they are replaced in the usual two steps.

**Test.** `AStoppedCluster.*` and `EtcdAndOneOfFourWitnessesGoBack.*`. `Witnesses.OfFourOrSixMeet...` tries every pair of quorums.

**Cost.** A write waits for one more witness, in a site that it waited for already. Two of four brokers that fail at once now stop failover until one returns, or an operator gives them up.

**What failed.** Four witnesses in each of two sites would close that case too. But any two brokers of four in either site then stopped every restart, as `BothDisksAreOld.ASessionIsToldThough...` showed, so it was undone.

**Why three of five cannot be safe.** Sites have the witnesses ab, c and de, and either pair may be lost, so cde must be able to confirm. In one run all stop, and abc start. In another, a and b stop, etcd and c are backed up, and cde confirm
a write. Then those stop, etcd and c are restored, and abc start. They have the same disks and the same etcd in both runs, so if they go on in the first, they lose the write in the second. `FiveStoppedBrokers.*` is expected to fail.
The same two runs exist for three witnesses, with a, b and c for the sites. There Weir goes on, since any one broker may stay dead.

**Found by** a review of the earlier fix.
