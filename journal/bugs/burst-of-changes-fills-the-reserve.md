# A burst of changes used up the reserve

**How it showed.** On disks that were full, a few sessions each sent a hundred changes at once, or a client opened six hundred new sessions.
No byte was left, the absent subscriber could not open its session, and so nothing was ever trimmed.

**Cause.** A change was held back only if the disk was already exhausted when it was admitted, but it is written after a fence and a
confirmation. Changes to filters that were no larger, and new sessions, were not limited at all.

**Fix.** While a group's disk is nearly full, its changes are admitted at a pace that is a small share of the reserve (`ReserveAllowance`).
Once the disk is exhausted, new sessions have a total, and beyond it are told to try again. Progress, and opening a session that exists, are
never held back, since they are what frees room. But a session's progress is written only once in each heartbeat: a fast replay had written over 200
entries in 70 ms, each a second time into a snapshot that was under way. And once one change waits for room, later ones wait with it
(`SmallDisks.AreFreedByASession...` shows both).

**Test.** `SmallDisks.HaveRoomForABurstOf...`. `SmallDisks.HaveRoomForTheProgressOfManySessions...` shows that snapshots keep up with what
is not held back.

**Cost.** On a full disk a session group takes about 27 MiB of filters a second with the default reserve, and a quarter of that once it is
exhausted.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
