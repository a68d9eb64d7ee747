# Refused sessions used up the reserve of a full disk

**How it showed.** `SmallDisks.HaveRoomForABurstOfNewSessions` failed after an unrelated change had shifted its timing. Without that change it failed for 7 of 12 other
moments at which its burst could begin. A disk went to its last byte, and the absent subscriber could not come back to free it.

**Cause.** Since [a binding is deleted only once the log shows that it is unused](deposed-edge-unbinds-a-live-session.md), each new session that a full disk refused wrote
an empty entry to show that. Hundreds of clients that kept trying wrote more than the sessions that had been let in.

**Fix.** While a group's disk is nearly full, those deletions wait for the next round of housekeeping, and share one entry.

**Test.** That story, which fails without this fix.

**Cost.** On a full disk an unused binding stays for up to one more heartbeat.

**What failed.** The story's disk still runs out if its burst begins 91 ms later, which is one of those 12 moments. The cause of that has not been found.

**Found by** a story of the simulator.
