# Kept events stop a new copy from being made

**How it showed.** Two holders kept 400 MB that no session was owed. One died, and the third broker's disk was smaller. The stream stayed with one whole copy.

**Cause.** A backup that lacks room fetches nothing, so it reports no `Shortage`, and `QueryServer::trim_limit` ignores `Progress::lacks_room`.

**Fix.** If the backup has lacked room for 20 s, and no roomier broker is taking its place, the primary trims what nobody is owed to half of what the backup has to spare. Trimming at once would destroy history that a restarting holder still has room for.

**Test.** `Keeping.GivesWayToASecondCopyOnASmallerDisk`.

**Cost.** That history is lost to replays. Last values cannot give way, so a disk that is too small for them is too small for the stream.

**Found by** an independent test of keys and replay.
