# Sessions that waited for room ran a full disk out

**How it showed.** `DisksWithLittleToSpare.KeepRoomThroughABurstOfSessions/2` failed when sessions began to ask for CaughtUp, which writes nothing. Twelve variants of it were then run, with disks filled to 86-92% and 1,450 to 1,550 sessions.
A disk ran out in 2 with that request, and in 3 without it.

**Cause.** About 1,000 new sessions kept trying while their group had no room. Each try wrote the name's binding to etcd, and a broker notes each of its writes in its journal, however full that is.
That was 75 KB a second, against a reserve of 128 KiB. Those records are soon replaced, but stray entries of the group kept their segments in use.

**Fix.** While a group would refuse a new session, its broker only reads the name's binding, and sends the client away.

**Test.** That story, and `NameResolverTest.WritesNoBindingForASessionThatMustWaitForRoom`. None of the 24 variants runs out now, and the least free space in any is 59 KiB.

**Cost.** None. A name that has no binding yet may now be taken by a broker that has room.

**Found by** a story of the simulator.
