# Slow disks and large snapshots

**Status: stands.** Each broker times its own disk and gives up its logs if that disk hangs or is much slower than another,
and snapshots are sent in parts. [slow-brokers.md](slow-brokers.md) adds disks that are slow only beside their peers'.

## A disk that hangs

Nothing watched a flush. With one broker's writes held back and its heartbeats going on, the attack `hung-disk` held a site's
publishes and changes for as long as it lasted, while `weir status` exited 0.

The simulator had a slow disk, but every fault ended before anything was asked of the cluster. It now draws disks that hang (writes,
reads or both), crawl, lose their throughput, or all stall together, and a round in which one disk fails until the clients have been
answered. Before the fix 137 of 1,000 seeds failed: 60 with `progress` (no answer), and 77 with `failing_disk` (it kept its logs).

### Options

Only the last was built. The others fell to the cases named.

| Option | Why not |
|---|---|
| The broker exits, or falls silent, when a flush is late | Simplest, but a stall of shared storage stops the whole cluster, and a restart must read the disk that hung |
| The primary times its backup's progress | It cannot tell a slow disk from a slow link, sees no reads, and knows nothing of a broker that it has yet to choose |
| A limit on one flush | Low enough for a disk that takes 400 ms each time, it fails over on every hiccup |
| Each broker judges its own disk, and a log moves only to a much faster one | Chosen |

[disk.md](../docs/runbooks.md#a-disk-is-slow-or-damaged) has the rules. They add no way to change a placement: a slow backup is
replaced by a recruit, and a slow primary hands over first. Three details keep a stall of all disks from becoming a storm of moves.

- An idle disk looks well until its next probe, so the successor must first flush a test entry.
- When the stall ends, heartbeats say so at different times. Between two disks that were both slow, the difference must last.
- An overloaded disk looks well as soon as its logs have left. So one that was lately slow is assumed to take a second, and its
  probation doubles with each relapse.

One case is left: if every disk is so overloaded that a flush takes over 4 s, a log can move to an idle disk, overload that, and move again.

### Found on the way

- A backfill read its first entry on the event loop, since an empty reply meant "I do not have it". A reply can now say "ask again".
- A partner that reconnected was sent the unsaved entries from the disk. They now stay in memory.
- The loop wrote its own log lines, often to the same disk. A thread does that now. It was a thread that frees without ever
  allocating, and a flood of lines made it free a large block, which deadlocked jemalloc 5.3 under our extent hooks and so stopped the
  broker. `tests/end_to_end/tenants_test.py` found that; `src/runtime/heap` now has a merge hook of its own.
- With `acknowledge_before_flush` nothing held publishers or changes back while a disk hung, so memory grew without limit.
- Even the quickest flush can span two turns, so a broker whose turns all took 300 ms blamed its disk. A turn now counts for at most half of `slow_disk`.
- A backup that came back with an empty disk that hung was given up in the middle of a large snapshot, and then at once preferred to its
  replacement, for ever. It no longer is.
- A log never left a hung disk for a full one. But a session group on the hung disk kept the streams from being trimmed, so the others
  stayed full (seed 3582). After 4 s a full disk will now do, as it does when a broker dies.

### Afterwards

`hung-disk`, on a busy machine: the longest publish and the longest change took 1.5 s, no delivery took over 38 ms, the broker held no
logs, and no session ended. A second run gave 1.4 s and 20 ms. Seeds 1 to 40,000 pass; in the first 20,000 a disk was judged slow 15,578 times.
What the change costs at full load was not measured. It adds a few comparisons to each turn, and nothing for each event.

## A snapshot in one turn

A recruit was sent a log's whole state in one turn, and read it and wrote it in one turn. If the log was then trimmed past its history,
it wrote the whole state once more. Now both ends use the parts that local snapshots already had, and streams have such parts too. The
second writing became a record of a few bytes.

Pacing by the link's backlog was considered first. It would starve while replays fill the link, and says nothing of the recruit's
disk. So the recruit acknowledges slices, and 16 may be on their way.

Nine brokers; one group's backup is killed. The figures are each broker's longest turn since it started, in ms, for each run. Where one is
marked, that turn came before the kill. The machine was very busy, with a load average of over 100 on 32 cores.

| State | | Source | Recruit | Until there were two copies |
|---|---|---|---|---|
| 4,000 sessions, 500,000 filters, 43 MB | Before | 39, 47, 53 | 100, 153, 201 | 0.20, 0.27, 0.33 s |
| | After | 9, 8\*, 9\*, 9\* | 14\*, 19, 7\*, 13 | 0.23, 0.31, 0.18, 0.31 s |
| One session, 400,000 filters, 37 MB | Before | 113 | 459 | 0.70 s |
| | After, read whole | 122\* | 111 | 0.23 s |
| | After, read in pieces | 108, 81 (104, 73 before the kill) | 71, 37 | 0.35, 0.37 s |

The source still writes one session in one turn, and holds that much in the link's buffer. A session's filters are kept in a block that
cannot be entered in the middle, and that is rewritten whenever it is read after a change, so slices would cost more than they save.

**A mistake.** Writing the whole state again had also let go of entries that were set aside. The small record did not, and 5 of 12,000
seeds kept too many segments (3797, 7615, 9349, 12349, 12499).

## Assertions

`src/core/log` now asserts its invariants in release builds. Those that concern a whole replica are checked once in each heartbeat, and the
rest where they apply, at most once for each entry. Several rest on what a partner says, so a `Begin`, `Append`, `Probe` or `Progress`
whose positions cannot be true now costs its link.

The broker's fuzzer was fed 60,000 random corruptions of replication frames. At first some tripped the assertion that a position does not
wrap, so an epoch or a count near its end is now refused where it arrives. After that none did.

## The rules as built

These are the exact rules and thresholds at version 0.1.0.

A broker times every flush and every read, and flushes a few bytes every two seconds if it has nothing else to write. Time that a
request waits beyond `slow_disk` (200 ms) adds up, and the sum falls at a quarter of that rate while no request is late. The sum decides
the disk's state, which heartbeats pass on to the other brokers.

| The disk is | When | What follows |
|---|---|---|
| Slow | A second of lateness has added up: after 1.2 s if it hangs, or about 3 s if each flush takes 400 ms | Its logs move. `weir status` exits 1 and says why, and `weir_disk_slow` is 1 |
| Recovering | The sum has fallen to zero | It keeps any logs that it still has, but gets more only as a last resort. `weir status` warns |
| Healthy | It has been recovering for `failback_delay` (3 s). That doubles with each relapse, up to 128 times | Its logs return |

A slow backup is replaced as a dead one is. A slow primary hands the log to its backup, and is then replaced. Its clients are
redirected, and lose nothing. It goes on relaying events, which needs no disk. Like any failover, this needs etcd and a third broker.
A disk that hangs counts as the one failure that a log tolerates: if the other holder dies before the log has moved, the log waits for one of them.

A log moves only to a broker whose disk is at least four times as fast, and has just flushed an entry of that log. If that
disk is nearly full, or has lately been slow too, the log moves only once the present disk has kept a request waiting for 4 s. So when all disks are slow together, the logs
stay where they are. A session group, which refuses nothing on a full disk, goes to one without that wait. When a broker dies and only slow disks are left, the fastest of them is used. Both copies go on one machine only
if every broker on the others is down or slow.

While a log waits for a disk, its publishers are held back at `unsaved_bytes`, or at eight entries if those are larger, so memory does not grow.
`weir_disk_unflushed_bytes` shows what is waiting.

The event loop leaves writes, reads and diagnostic logging to the kernel or to other threads. A disk can still block it in three cases: at
start, when it reads the journal and writes the label; when the file system is frozen; and when the kernel drops from its cache what was
just prefetched. The broker then falls silent, and is taken for dead after `heartbeat_timeout`.

### When a disk counts as slow

A disk counts as slow once its requests have been a second later in all than `slow_disk` allows, which takes 1.2 s if it hangs.
