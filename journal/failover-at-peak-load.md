# Losing a broker at peak load

**Status: stands.**

**Decision.** A session group's backup keeps the group's filters indexed, and its sessions are served from that index while they are loaded in
the ordinary way. Snapshots go in order of urgency, clients wait at the backup, and a change no longer splits a replay.

## Where the time went

Tidewater at full load on 9 brokers with TLS, and SIGKILL for the busiest. It led 4 groups with 220,000 to 270,000 filters, which two brokers take
over. The times are from the brokers' logs, in ms after the kill. The first column is from a build with the lease, at 47954efc's speed, in a run whose
longest delay was 6.4 s. Other runs of that build took 14 to 20 s.

| Step ends | Before | Why |
|---|--:|---|
| Detection | 9 | The connections are closed |
| Other relays carry its lanes | 9 | They had the summaries |
| Its streams' snapshots, of a few kB | 64 | They queued behind the groups' |
| Its streams' takeover: flush, etcd and witnesses | 148 | The flush had the groups' snapshots in it. Publishers then waited 1.3 s, since their new primaries' threads were full |
| Eight groups' snapshots, of 5 MB each | 220 | Four were for groups that only lost a backup. All went side by side, so all ended last |
| The groups' takeover: flush and etcd | 276 | At 300 a primary without a backup sent its own sessions away, so a slower run had four times the filters to load |
| Clients' redirects and handshakes, opening, loading and the fence | 1,800 | 111,000 filters at each, at about 6 µs, on a thread that was three quarters busy |
| The first replay | 7,100 | It matched against the whole index, where two thirds of the matches were for live sessions |
| The last replay | 8,500 | Each change took its session out of its replay: 3 replays became 22 |

Sessions that did not move had a p99 of 0.1 s, or of 1.2 s for events from the victim's site.

## Warm or cold

The floor for loading is about 1 µs to compile a filter, 1 to 2 to index it, and 2 to 3 for the summary and the tenant's counts. For 111,000 that is
0.5 to 0.7 s of one thread. One index takes one writer, and is frozen during a round, so even a cold backup that loads in parallel needs an index
apart, and a way to serve sessions from it. Warm and cold then differ only in when that index is built.

| Option | Verdict |
|---|---|
| Cold, with a worker indexing | Built. It is what a small group gets, and `warm_backup_bytes` turns it on for any. See the results |
| Cold, with the index apart built during the takeover | Not built: 55,000 filters in a group take 110 ms or more of a thread that the replay needs, and a handover has no such time |
| Warm, in the edge's own index and summary | Not built: it doubles the loop's work for changes, and every event's matches, at all times. A fatal filter would take both holders |
| **Warm, in an index apart** | The loop copies each entry once, and a worker does the rest. It is never matched before a takeover |
| A warm summary too | Not built: it is the dearer half. The edge asks for every event for a second instead |
| More backups for each broker | A site of three has only two others |
| Delivering before the new placement is in etcd | Not built. The old primary may be alive and win, and then nothing fences the backup's deliveries |

The backup compiles a session only after it has seen that session's offsets move. Otherwise a stored filter that crashes a new build's parser
would crash every backup at start, with nobody to quarantine it, and sessions that are away would take memory that no quota counts.

## What each step gained

Each figure is the longest delay in one run, on 32 cores that other work kept full, so differences under 100 ms or so mean little. The rest of the broker
was changing too: between the first two rows it lost the lease and gained its workers. Nothing was wrong in any run.

| Build | Full load | 0.7 of it | What the logs showed |
|---|--:|--:|---|
| Before | 6,353 | | |
| Snapshots in order, clients waiting at the backup, warm backups, changes within a replay | 523 | | Takeover at 205, replay from 290 to 560 |
| Streams replayed in turn, and takeovers wait 9 ms at most for streams | 438 to 805, in five runs | | Takeover at 110 to 180. The fence then took up to 85 ms, and waiting for the last session up to 95 |
| Borrowers wait for neither | 665, 6,860 | 170 | The replay starts 20 to 45 ms after the takeover. The slow run already had a p99 of 470 ms before the kill. In the other, one connection came 300 ms after the rest, for a reason that was not found |
| Checkpoints every 100 ms, not 250 | 254 | 158, 212 | Until then a replay began with 330 ms of events that the clients had |

Warm against cold, alternately, in the last build at 0.7 of the load:

| | Longest delay | Longest change | Brokers' cores | Their memory |
|---|--:|--:|--:|--:|
| Warm | 212, 158 | 962, 844 | 10.1, 10.5 | 3.8, 3.9 GB |
| Cold | 659, 996 | 787, 1,195 | 9.5, 10.6 | 3.1, 3.2 GB |

So warmth costs a quarter more memory, and less processor time than these runs could show. It does nothing for changes, which wait for the load.

| Other faults, at 0.7 of the load | Longest delay | |
|---|--:|---|
| SIGSTOP | 1,032 and 1,122 | The target is 1,000. `heartbeat_timeout` is 700 of it, and the takeover was at 780 to 810 |
| A drain, and the logs' return after a restart (`bench/load/recovery --faults restart`) | 143 and 112 | The target is 100. This was one broker, with checkpoints every 250 ms. A handover takes 7 ms, and the rest is the replay |
| A site away for 20 s, with 150,000 events and 500 changes a second on three cores | | Level within 10 s, in 5 replays. With 400,000 events, before changes stayed in their replay, it was not level after a minute. That rate was not run again |

## Wrong guesses

- That the clients' handshakes were slow. They are connected to the backup 10 to 80 ms after the kill, before it leads.
- That every snapshot should wait equally long for more urgent ones. A stream's flush can take 50 ms, and takeovers then started too late.
- That a disk which stayed full after this work had gaps too thin to clean. A session's hundred small entries kept seven segments of trimmed events,
  which was just too few to prompt a snapshot. The build before failed too, at 4 of 30 sizes of disk.

## What is left

- The snapshots, their flush and etcd are half of the delay, and grow with the filters. A third copy that follows the log without a vote would remove the snapshots.
- Clients could say how far they have read, so that nothing is replayed twice. With a connection for each session, stored offsets can be 10 s old.
- A backup could begin its snapshot when its primary has been silent for a while, and not only once it is taken for dead.
- A backup's index has never seen an event, so its plan rests on the filters alone. Only Tidewater was measured.
