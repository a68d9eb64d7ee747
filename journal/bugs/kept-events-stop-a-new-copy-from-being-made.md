# Kept events stop a new copy from being made

**How it showed.** Two holders kept 400 MB that no session was owed. One died, and the third broker's disk was smaller. The stream stayed with one whole copy.

**Cause.** A backup that lacks room fetches nothing, so it reports no `Shortage`, and `QueryServer::trim_limit` ignores `Progress::lacks_room`.

**Fix.** None yet, and none has been tried. Trimming as soon as a backup lacks room would destroy history that a roomier broker is about to copy. The backup must say how much fits, and the primary trim to that once it has found no other.

**Test.** `Keeping.DoesNotYetGiveWayToASecondCopyOnASmallerDisk` is expected to fail.

**Found by** an independent test of keys and replay.
