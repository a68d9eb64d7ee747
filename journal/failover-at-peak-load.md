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
