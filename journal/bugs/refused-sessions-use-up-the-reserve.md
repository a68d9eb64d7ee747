# Refused sessions used up the reserve of a full disk

**How it showed.** `SmallDisks.HaveRoomForABurstOfNewSessions` failed after an unrelated change had shifted its timing. Without that change it failed for 7 of 12 other
moments at which its burst could begin. A disk went to its last byte, and the absent subscriber could not come back to free it.

**Cause.** Since [a binding is deleted only once the log shows that it is unused](deposed-edge-unbinds-a-live-session.md), each new session that a full disk refused wrote
an empty entry to show that. Hundreds of clients that kept trying wrote more than the sessions that had been let in. And new sessions were not limited at all while the
disk was nearly full but not yet exhausted, so at one of those moments 505 were let in at once.

**Fix.** While a group's disk is nearly full, those deletions wait for the next round of housekeeping, and share one entry. New sessions are then let in at a pace
(`ReserveAllowance`).

**Test.** That story, which fails without the first part of the fix, and `ReserveAllowanceTest.PacesNewSessions...`. With both parts the story passes for all 12 moments.

**Cost.** On a full disk an unused binding stays for up to one more heartbeat, and a group takes a thirty-second of the reserve in new sessions in each heartbeat. The rest try again.

**What failed.** The first part alone left one of the 12 moments failing.

**Found by** a story of the simulator.
