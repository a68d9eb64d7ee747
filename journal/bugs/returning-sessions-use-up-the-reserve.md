# Sessions that kept coming back used up the reserve of a full disk

**How it showed.** `SmallDisks.HaveRoomForTheProgressOfManySessionsThatKeepComingBack` failed after [a change to the lease](slow-clock-prolongs-a-lease.md) had shifted its timing. A backup's disk went to its
last byte, and the absent subscriber could not come back to free it. With eight other moments at which the story could begin, it passed.

**Cause.** Every opening of a session is an entry in its group's log. New sessions were paced on a full disk, but those that exist were not. Forty that reopened every 30 ms wrote 35 kB in each heartbeat,
against a reserve of 128 KiB, and that was faster than snapshots freed it.

**Fix.** While a holder's disk is exhausted, a group lets sessions return at a pace (`ReserveAllowance`). The others are redirected, and try again.

**Test.** That story, and `ReserveAllowanceTest.PacesSessionsThatReturn...`.

**Cost.** On an exhausted disk, a group takes a thirty-second of the reserve in openings in each heartbeat. By default that is tens of thousands of sessions. No format changes.

**Found by** a story of the simulator.
