# A burst took the last byte of a disk that was not yet full

**How it showed.** After [the reserve had been paced](refused-sessions-use-up-the-reserve.md), a burst of 600 new sessions still ran a disk out, and the cluster waited until it was given more
room. Wider stories then showed that 250 kB of new sessions or of filters did the same to disks that had 1 MiB of room and a reserve of 128 KiB, at every one of 21 levels from 60% to 100% full.

**Cause.** There were several.

- Nothing was paced until the disk was full. One that had a single byte to spare took a whole burst. The burst is then written twice, as entries and as a snapshot.
- Changes are written only when their client confirms a checkpoint, so those that had been admitted over many heartbeats could be written all at once.
- Room is kept for a snapshot as large as the last one, but a session group could grow to many times that before it wrote the next.
- A full broker hands its groups over. All their sessions are then opened again at once, and each takes a note about as large as its record.
- A STOMP bookmark, of up to 16 KiB, was not paced at all.

**Fix.** `ReserveAllowance` now paces at all times, by a 16th of what the two holders have to spare in each heartbeat. It also limits each session's changes that are admitted and not yet saved.
Sessions that are opened again have a pace of their own. A bookmark counts as a change, and its session's close waits for it. A session group writes a snapshot once its entries since the last take
a quarter of what is spare, or of the reserve if that is more.

**Test.** `SmallDisks.KeepRoomForTheFirstSnapshotOfABurstOfSessions`, which was an expected failure, `DisksWithLittleToSpare.*` and `EdgeTest.BookmarksTakeTurns...`.
The stories passed at all 21 levels, and are kept at a few.

**Cost.** With the default reserve, a group takes at least 16 MiB of changes, and 8 MiB each of new and reopened sessions, in each heartbeat while its disk is not full. So only a far smaller reserve
on a nearly full disk makes clients wait. A STOMP DISCONNECT on a full disk may wait for its turn. Groups on a filling disk write more snapshots.

**What failed.** Pacing by the spare room alone left 13 of the 42 cases failing. Refused sessions again wrote an entry each, since their names waited only on a full disk, and one session's admitted
changes piled up. With those mended, five cases still failed, for the sessions that were opened again.

**Late confirmations.** The limit on admitted changes is for each session. So 150 sessions that confirmed together still ran a disk out, and so did 30 that confirmed one by one after it had filled.
Reserving room at admission would let clients that do not confirm hold up all others. Making a confirmed batch wait would keep its session's events from being trimmed. So the room is checked again when a batch is to be logged
(`ReserveAllowance::admit_to_log`). If there is none, the session is redirected, and its changes wait to be admitted again. That costs it a reload of its filters.
`SmallDisks.KeepRoomIfManySessionsConfirm...` and `.KeepRoomIfChangesAreConfirmedOneByOne...` show it.

**Found by** a story of the simulator. A reviewer of the fix for STOMP's repeats noticed that bookmarks were not paced.
