# Where events wait when an edge cannot keep up

**Status: stands.** It follows [falling-behind.md](falling-behind.md) and [self-feeding-overload.md](self-feeding-overload.md).

**Decision.** An edge has one backlog, and that waits before it is matched. No round or replay starts until the output of earlier ones has
nearly been offered to the sockets. So its sessions stay live, and an event costs the same however far behind the edge is.

## The problem

One edge had one core and 900 connections with TLS, each of which took a tenth of 9,000 events a second. For ten seconds there were 3.5 times as many.
A minute later it was 52 s behind, and delivering half of the usual load.

The profile pointed at matching, since each replay group matches every event against the whole index. But that was the last link of a chain:

1. A turn matched and encoded all that had arrived, but wrote to sockets for only about a millisecond. So the excess was kept in its dearest form, as 90 copies of each event.
2. That queue counted as what the *clients* had left unread. Once it passed `edge_backlog_bytes`, sessions were made to fall behind, each when its own connection went over its share. One run logged 5,046 of those.
3. The queue took so long to go round that clients took the broker for dead, and came back at yet other offsets.
4. Replays were not held to the pace of writing either, so they filled the connections again, and their members dropped out again. That run started 76 groups. The largest item in its profile was copying, at 17%, and encrypting had 8%.

An edge that was short of time for matching did the like. It ran rounds back to back as events arrived, until `matching_per_turn` was spent, and then made every session fall behind.

## What changed, and what each part gains

The counts are from `tests/sim/stories/overloaded_edge_test.cpp`, with one part at a time turned off.

| Part | Without it | With it |
|---|---|---|
| Rounds and replays wait while `Network::awaiting_write()` is high. That counts only bytes which no socket has been offered, so a client that does not read adds nothing | Sessions of a slow edge fall behind. Replays never merge, since each is soon paused | None does, and each event is matched once |
| A full edge takes no more batches. They wait in each `StreamReceiver`, and what has no room there becomes an ordinary gap. This replaces starting rounds from within the input, and waiting for the workers there | It was not turned off alone, since the first part needs it | Memory is flat |
| A full edge pauses its parents, and a relay counts it as backed up | Four slow edges drop events, and fetch them again | The events wait in the log, and none is sent twice |
| Replay groups merge if more than two are running, or if two of the same tenants are nearly level | 24 tenants that return in turn match each event 24 times | 8 times |
| An edge that stays 300 ms late for want of writing lets its heavy tenants fall behind together | A light tenant waits for the whole backlog | It is on time, and each event is matched two or three times |
| A costly tenant is suspect if it keeps events waiting, as it was if it overran a turn | It is never unloaded, since no turn overruns any more | It is unloaded as before |
| After a round has overrun, live rounds skip the filters of sessions that are behind, while those are the majority | Not measured. By the code, each dear check is then run both live and in the replay | It is run once |

On a quiet machine of 32 cores, three runs of the load above gave these, side by side. The old code was run only on a busy machine.

| | Run 1 | Run 2 | Run 3 | No burst |
|---|--:|--:|--:|--:|
| Worst second's p99, s | 6.1 | 4.8 | 6.3 | 0.6, while connecting |
| Level again after the burst's end, s | 10 | 8 | 10 | |
| p99 afterwards, ms | 50 | 50 | 50 | 50 |
| Peak memory, MiB | 347 | 290 | 282 | 224 |

No client reconnected. During the first run's burst the cluster delivered 2.0M a second, against its usual 0.8M.
On a busy machine, a light tenant at the same edge usually waited 0.2 to 0.9 s while a heavy one was 30 s behind. Once, after all clients had reconnected, it waited 8 s,
apparently in a replay that it shared with the heavy one.

## Options not taken

| | Why not |
|---|---|
| Only merge the replay groups | The first idea. With the first part off, merging gained nothing: 24 matchings either way |
| Write until the queue is empty, in every turn | It needs no new interface. But a turn may read megabytes, and 90 copies of those take long enough for a failover |
| Stop reading from the parent's socket | Heartbeats and replication share that link |
| Limit the queue by its age | With thousands of connections a pass is long however little each has. One round for each pass would then cap the rate of events |
| Count every byte that waits for a socket | Snapshots and proxied connections refill their own queues, and could have shut live events out for good |
| Make rounds short enough that none overruns | An overrun is how a costly tenant is found at once, and a batch cannot be cut. So an overrun still makes all sessions fall behind, but at one offset |
| Let the nearer groups always wait for the furthest | A tenant could hold another back for ever by starting old replays. So merges may at most double what a session has left |

## Wrong guesses

- **That groups which have paused for their clients should not merge.** A group also pauses for the edge's own queue, so few were left to merge.
- **That two groups would soon both be between batches.** Large ones nearly never are, so the first to get there now waits a turn for the other.
- **That two groups are few enough.** Sessions that fall behind together become ready at different moments, and two groups then read the same range side by side.
- **That two running groups always end.** An independent tester saw two stay just short of live for a minute, because their members kept changing their filters. Their tenants' other sessions could start no replay meanwhile.
  After 3 s such a tenant may now start a third, which makes the groups merge. Only the scheduler's unit test shows that, and the tester's run was not repeated.

## What it costs, and what is left

- A change, or a new session, at an edge that is behind waits for that edge's backlog, unless its tenant is a light one. A light session of a heavy tenant waits too.
- If most edges of a site are full, the lane is paused for the others as well. That was so for matching before, and is now so for writing.
- Bytes count as the client's once its socket has refused them. If a few connections each take more in a round than a socket's buffer holds, they still fall behind, though the edge is the cause.
- Slow readers at different offsets cannot share a replay without delaying each other, so each still matches the events that it reads from the edge's buffer.
- One slow edge among quick ones goes on receiving the live feed that it drops.
- A pass over the sockets takes about 40 MB here. With a quarter of a core that is longer than clients wait, and they reconnect.
- Publishers were not slowed, so the backlog in the logs had no bound but the disks. [They are now](back-pressure.md), if most edges are behind.
