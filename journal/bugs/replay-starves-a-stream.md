# A worker that kept pace expired, because its replays starved one stream

**How it showed.** Three publishers sent ten events a second. A worker ran `weir sub --count` each second, and took as many as had come, so its backlog stayed at 4-5 s.
It was never given the events of one stream, and got `session_expired` under `--max-lag 10`.

**Cause.** A replay sent a chunk of each stream in turn, beginning with whichever log answered first. Each process began those turns again, and stopped before the last.

**Fix.** If a member of a replay group has a bookmark, the group reads the stream whose next event is the oldest. It reads one period of it: half a second, or a sixteenth of the events' age if that is more.
The rest of the batch stays where it was, in the replay or the buffer. Ordering alone would not do, since the nearest log always answers first, so the group also waits for the logs that have yet to answer.
It waits `heartbeat_timeout` for a silent one, and for none once it is four times that old, so that a slow link cannot hold the other streams back for good.

Sessions without a bookmark keep the old order, since a failover should not wait for its slowest stream. A process that closes cleanly between two checkpoints leaves one.

**Test.** `BriefProcesses.AreSentTheOldestEventsOfAllStreamsFirst`, and `Cut.*` for the division of a batch.

**Cost.** Such a replay's first events come when its furthest log has answered, and up to 2.8 s later than before if one is slow. The other members of its group wait too.
The times are those of the primaries' clocks, so a stream whose clock is fast is served that much later.

**Found by** an independent test of the clients.
