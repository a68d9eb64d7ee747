# Refused sessions used up the reserve of a full disk

**How it showed.** `SmallDisks.HaveRoomForABurstOfNewSessions` failed after an unrelated change had shifted its timing. Without that change it failed for 7 of 12 other
moments at which its burst could begin. A disk went to its last byte, and the absent subscriber could not come back to free it.

**Cause.** Since [a binding is deleted only once the log shows that it is unused](deposed-edge-unbinds-a-live-session.md), each new session that a full disk refused wrote
an empty entry to show that. Hundreds of clients that kept trying wrote more than the sessions that had been let in. And new sessions were not limited at all while the
disk was nearly full but not yet exhausted, so at one of those moments 505 were let in at once.

**Fix.** While a group's disk is nearly full, those deletions wait for the next round of housekeeping, and share one entry. New sessions are then let in at a pace
(`ReserveAllowance`). Once the disk is exhausted, the deletions wait until there is room again, or until 1,024 names are waiting.

**Test.** That story, which fails without the first part of the fix, and `ReserveAllowanceTest.PacesNewSessions...`. With both parts the story passes for all 12 moments.
`SmallDisks.HaveRoomWhileTheLastOfManyNewSessionsKeepTrying` fails if the deletions do not wait on an exhausted disk.

**Cost.** On a full disk an unused binding stays for up to one more heartbeat, and a group takes a thirty-second of the reserve in new sessions in each heartbeat. The rest try again.
On an exhausted disk a refused name stays bound to its group, so its client waits until that group has room or has moved. If the group's primary changes meanwhile and
the client never returns, the unused binding stays in etcd.

**What failed.** The first part alone left one of the 12 moments failing. One shared entry in each heartbeat was still too much: with 530 sessions in the group and 70 clients that kept
trying, a backup's disk ran out within a minute.

**What was left.** In that same story a disk still ran out after two minutes. That had [other causes](burst-outruns-a-disk-that-is-not-yet-full.md), which are fixed too.

**Found by** a story of the simulator. A reviewer of the fix found that the shared entries could fill the disk too.
