# When a session is ended

**Status: partly replaced.** A named session is ended only for a delay that is its own fault, and by default only when a disk would
otherwise fill.
[No session is ended for room](no-unsafe-modes.md) any more.

## The problem

A session that was away or behind for `session_limit`, 5 minutes by default, was ended. An independent check found three
faults in that.

- **Sessions paid for the cluster's failures.** One clock for the whole edge ran whenever fences passed. It went on while a
  group could not save (`hung-disk`), and while a group turned its clients away for want of etcd (`expired-by-outage`).
- **Not everything that held back trimming could be ended.** The floor counted the open window of a session's first change,
  but expiry looked only at logged cursors (`pinned-floor`).
- **Five minutes is less than a lunch break**, and was applied on empty disks too.

The faults went into the simulator first. On the old brokers 53 of seeds 1 to 1,000 failed: 24 because a client that never
confirms kept a stream from being trimmed, 28 because such a client got publishes refused on small disks, and one (461) because
a session expired whose application had never been at fault. Of the first 20 scripted stories, 13 failed. The other seven hold what
was already true, such as that a slow reader is ended.

## Whose fault it is

Only the last of these was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Stop the edge's clock for more reasons | After an outage a healthy client is minutes behind, and is charged while it reads. With 3,000 connections a routine checkpoint comes only every 9 s, so a cursor's age is not the client's doing either |
| Excuse any time in which the broker is not waiting for the client, and charge the rest of the lag | A client that pauses for the right share of the time loses ground for ever and is never charged |
| Measure progress in time, from the edge's history of cuts | A restarted edge has no history, and that is just when its sessions have most to read |
| **A timer for each session, and a backlog in entries that is excused** | Chosen |

A group's round ends only when a fence has passed and the group's log has saved what it held, so an idle group writes nothing
for it. A round is held against a session only once the next has ended too. What the cluster failed to send is excused, and a
session whose backlog is within that, and moving, is not charged.

The floor and the timers now ask one function what a session holds. That showed two more things. A session without filters held
the floor though it is owed nothing. And, by reading only, a first window could be logged with an older cut than the one that the
floor had kept for it, if its connection backed up meanwhile.

## Who makes room

The streams know about disks and the edges know about sessions, so a stream says how far it must be trimmed, down the flows that
exist already.

| Option | Why not |
|---|---|
| End the session with the lowest floor, look again, and repeat | One session every few ticks. A firm that leaves a thousand sessions a moment apart outruns it |
| Each stream sheds its share of the excess bytes | The logs share segments, so the disk is freed late and all at once. Meanwhile each look asks for more |
| **Name the newest segment that must go, and ask each stream for its last entry in it** | Chosen. Asking twice asks for no more, and the records of session groups that lie between are counted |

Each floor comes with a second position: what it would be without the sessions that are at fault. A stream asks for sessions to
be ended only if those positions, from all groups, are far enough. So a site that is cut off gets publishes refused, as before, and
gets nobody ended.

Moving a log to a larger disk before ending anybody was not built. The copy takes longest just when the margin is smallest, and
the log would move home again once trimmed. Logs still move off a disk that is full, and nobody is ended while they do.

## What else grows

| | |
|---|---|
| The index of entries | 64 bytes each at first, and [now 8](#a-second-reading). Measured at 100,000 events a second on 3 brokers: 420 to 510 entries a second for each stream. It counts as room, through `log_index_bytes` |
| The edge's history of cuts | Older samples are thinned. A day takes under 400 |
| `Chain::bytes()` | It went through every entry, at every round of chores while a log had nowhere to move. It is now a running sum |
| Letting go of an hour's entries | At most 32,768 at each round of chores |
| Restart and replay | In proportion to what is kept, which `retention_bytes` can bound. With 6 million events kept, 577 MiB on each broker, the cluster was healthy 1.8 s after a restart, and the absent session, which wanted only the last event, had it in 0.6 s. An hour at full load was not run |

## Measured

The machine was very busy throughout, with a load of about 200 on 32 cores.

- Seeds 1 to 22,000 and 500,001 to 515,000 pass. The first 22,000 had 2,234 silent clients and 495 rounds with small disks, and
  608 sessions were ended to make room.
- `pinned-floor`: both sessions expired, the disks stayed at 356 MiB, and nothing was refused. With both of its time limits
  removed, the six disks of 400 MiB reached 1,081 MiB together, the same two sessions were ended, and nothing was refused.
- `expired-by-outage`: none of 12 sessions ended in six outages. `hung-disk`: none of 4.
- A twentieth of the full load on 3 brokers for 15 s, twice each. The brokers' processor time was 7.96 s and 7.40 s before, and
  7.19 s and 7.96 s after. Delivery p99 was 25.1 ms and 22.5 ms before, and 23.0 ms and 22.5 ms after.

## Wrong guesses

- A loss of disk room counted only after four ticks, because the disk reports freed space late. In seed 13370 a disk shrank to five
  seconds of traffic, and filled first. Now only what was just removed is given that benefit.
- Seeds 5056, 5123 and 5717 ended a session of the workload to make room. The brokers were right: it had closed just before the
  silent client's round, which did not start it again. The round now does.
- The first end-to-end test filled 60% of the room and waited for the warning. The margin follows the last minute's growth, so
  the share in use fell below half again once publishing stopped.

## Found in review

Each has a story that failed before it was mended.

- **A flood excused a client that never confirms.** Time did not count while a connection was held back for publishing too fast, and a
  client can keep that up for ever. Now it is excused only while the stream has been congested for longer than `silence` without a break.
- **An outage of etcd excused an absence from time limits, but not from being ended for room.** The same went for the first seconds after
  any outage. A session that is away now earns up to 10 s of grace while it might not be let back in.
  The first version gave 20 s after any stall, however short, and the end-to-end test, whose margin is 6 s, had publishes refused. The grace
  is now as long as the outage was.
- **The warning did not say when the index, and not the disk, was running out**, so an operator would have added disk in vain.

The first default of `log_index_bytes` had room for 14.2 million entries. Nine brokers hold two streams each, and three after a crash. At 1,000
entries a second, twice the rate measured above, that is 118 and 79 minutes. Eighty brokers hold at most one each, which is 237 minutes.
So an hour's absence was survived, by arithmetic, but a night's was not, however large the disks.

Once the simulator also drew long paths, `own_fault` failed in 5 of seeds 1 to 8,000 (1358, 2147, 3641, 3673 and 5782). In each the client
was 250 ms to 1 s from its broker, and the time limit was less than one and a half round trips. The checker was changed to count a long path between a client
and its own broker as the client's trouble. Seed 2930 gave each broker 70 kB and put a site 1 s away. Logs then moved from one full broker to the next
for as long as the path was long, and such seeds were allowed to settle only afterwards.

## A second reading

Somebody who had written none of it judged those two changes to the checks, and [one to `copies_apart`](hosts.md).

**`own_fault` had been wrong**, since no broker can tell a far client from a slow one, and no client can keep a limit of one round trip. But its
replacement excused too much: any expiry during a long path, whatever the limit, and also an ending for room. A long path now counts only
against a limit of less than three of its round trips.

**Seed 2930 had found a defect**, and the check is as it was. A log moved to any broker with room for twice its size, which says nothing of the
traffic that comes with it. The new holder was full within seconds, the old one was empty, and the log moved back. In one story a stream changed
epoch ten times in 30 s. A broker must now also have room for what the primary's journal grew by in the last minute, and that stream does not move.
Shunning a broker for longer each time that it fills was ruled out on paper, since it would also shun one whose disk an operator has just cleared.
With little room in every seed and a long path in half of the rounds, `recovery` failed in 2 of 1,500 seeds before, and in none after.

The same runs found a broker that stayed full for ever (seeds 201 and 270), as [the check of `weir status` did](status.md#what-it-found-once-there-was-a-budget-for-disk-space).
A third (4708) stayed full because of a 59 kB snapshot of a state that had since shrunk. Such a snapshot is now replaced, unless it takes more than two thirds of
the room. In seed 5760 `status` called it a false alarm that a broker was full, but it was: it had been trimmed 0.1 s before. That check now first
waits until no broker is full, and fails if one stays so.

**The index** now takes 8 bytes for an entry, and holds positions and segments once for each range of entries. A plain entry without its cached body
would have taken 32, which only doubles the time. Keeping the index on disk would remove the limit, but every search of it could then wait for a read.
With 100 million entries, on a busy machine, it took 8.48 bytes for each, a search took 83 ns, and going through it all and freeing it took 96 ms.

Its default is a sixth of `memory_limit`, and it is left out of the reading by which firms are shed. Letting it have whatever the firms leave free
would last longer, but then a firm could end the sessions of others by taking memory. To leave room for it and for STOMP, the default
`memory_limit` went from three quarters of the machine to two thirds.

## Freeing fetched history oldest first

A new holder fetches history newest first, and writes it among the entries that arrive meanwhile, which are newer than all of it. So trimming
its older half freed no segment. The last entry in the oldest segment was the newest of the history, and a broker that ran short of room therefore
ended every session from before the fetch. Only the last of these options was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Fetch oldest first | Every segment would still have some newer entries. And an entry is known to be true history only once its successor has named it |
| Give history segments of its own | The journal's marks, its flushes and its recovery all rest on there being one sequence of segments |
| **Ask each stream for as many of its oldest bytes as it has in the segments that must go, and copy what is left out of the segments that this leaves sparse** | Chosen. It is the cleaning of a log-structured store, and needs no new kind of record |

Where no history was fetched, the oldest bytes are the very entries that were asked for before, and nothing is copied. The budget reckons a sparse
segment at what is left in it, or it would ask for more while the copying is under way. A segment is sparse once a quarter of it is gaps, so at most
three bytes are copied for each that is freed. Segments with smaller gaps are not cleaned, and there more sessions can still be ended than need be.

Two rules make a power cut harmless. An entry is released only after its copy has been written, so its segment is removed only after that flush.
And only entries up to the snapshot are copied, since a restart finds the later ones by their order in the journal.

A second reading found two faults.

- **The first crash tests could not see either rule being broken**, since their flushes were instant and their snapshots always at the head. A new test cuts
  the power at each of 12,000 steps, with flushes under way, torn segments and removals undone. It fails if either rule is taken out, and no other
  unit test of the log does.
- **The copies could fill the disk**, if segments were large beside the reserve. Nothing could then be flushed, so no segment would ever have been removed.
  A segment now counts as sparse only if the copies take at most half of what is free.

## The room that a move needs

A move asked for twice the log's size, and for what the whole journal had grown by in a minute. With little room in every seed, seed 10427 kept two copies
on one host: the group's snapshot was 43 kB, and each broker had 78 kB. A quiet log could also be kept on a full disk by the traffic of a busy one beside it.

Asking for less in every case would let a log return to the broker that it had just filled, which has room again only because the log left. So there are now two amounts.
A move that only suits the layout asks for as much as before. A copy that has to leave a full disk takes any place with room for the log and for
the log's own growth, and one that has to leave its partner's host any place with room for the log. If there is none, `weir status` says how much is needed.

## Making way

When the best primary is on the present primary's host, the log is handed to the backup first, so that the copies stay apart. A backup that could not reach
that broker, or saw too little room there, handed it straight back. Doubling the wait made that rare, but did not stop it. Now the backup says in its reports of progress
whether it would keep the log, and the primary waits until it would. The doubling stays, for a backup that changes its mind.

The first version asked whether the backup would take on the best primary. That was too strict: a primary with a full disk kept the log and refused publishes
for as long as a link was broken, although its backup had room (`MakingWay.TakesALogOffAFullDisk...`, which failed until the question was changed).

## Measured after these three changes

- Seeds 1 to 1,000 and 20,001 to 23,000 pass. With little room in every seed, so do 10,001 to 13,500, and 10427 among them failed before.
  In the last 1,500 of those, 329 broker processes copied entries.
- `pinned-floor`: both sessions expired, the disks stayed at 360 MiB, and nothing was refused.
- Appending 200 bytes to one of eight logs, on a disk that does nothing, took 1,320 instructions before and 1,324 after. The second figure includes
  an unrelated saving in `Chain::append`.
- Cleaning was not run at full load or on a large disk.

## A test that was wrong

The end-to-end test of fetched history failed in 13 of 36 runs on a busy machine, because the younger session was ended as well as the oldest. The
brokers were right. The test went on publishing until it saw the first session ended, and by then the younger session's own 2.4 MB were more than the budget, which
fast growth had narrowed to half of the 4 MiB. It now stops publishing once the room is used up, with the same assertions, and passed 48 runs of 48.
On `0ac4f2a`, which lacks the fix, it failed 6 runs of 6, while waiting for the warning. With that wait relaxed, the old and the new
version each found the younger session ended in 9 runs of 10.

## The rules as built

These are the exact rules and thresholds at version 0.1.0.

Trimming a log takes a few writes: sessions save their progress, and a snapshot replaces what is trimmed. So a broker keeps
`disk_reserve_bytes` free for those, and everything that could grow without end stops short of the last bytes.

| What is written | Where it stops | What happens then |
|---|---|---|
| Events | At the reserve | They are refused with `disk_full`. Before that, publishers are held back while a stream has more unsaved than both an eighth of the reserve and a 64th of what its holders have to spare |
| History that a new holder fetches | It is fetched only if all of it fits above the reserve. If less than half the reserve is missing, it may use the reserve | The backup still saves new entries, but cannot take over. The primary moves the copy as soon as any broker has room, counting what a former holder still has. Trimming also completes it. If the primary is lost meanwhile, the backup passes the log to the former holder, or to any broker that has room |
| Refusals, publishers that open, and larger filters | When the journal has grown by a third of what was free when it became full, or by a third of the reserve | Publishers get no answer until there is room. Nor does a subscribe, or a modify to a larger filter |
| Any change of filters, and STOMP bookmarks | From the reserve on, each session group takes a 64th of the reserve in each `heartbeat`, and a quarter of that once refusals have stopped. When there is room again it takes a 16th, until no change has had to wait for eight heartbeats | Sessions take turns, and are answered later |
| New sessions | From the reserve on, each session group takes a 32nd of the reserve in each `heartbeat`. Once refusals have stopped, it takes that much in all | The client is told to try again. |
| Sessions that are opened again | From the reserve on, they have a 32nd of their own in each `heartbeat`, and no total | The client is told to try again |

A burst could also take a disk from not yet full to its last byte. So before the reserve is reached, each of the last three rows is limited to a 16th of what the two holders
have to spare in each `heartbeat`, or to its pace at the reserve if that is more. One session may have no more than that of changes that are admitted and not yet saved.

A change that waits for room goes on by itself once the reserve is whole again, or its session group has moved. The session's later changes, and a
graceful close, wait behind it. Meanwhile the session gets and confirms events as usual, and it can be deleted.

None of them may use the last quarter of the reserve, or the last four segments of it if that is less. A broker that was full
when it started stops refusals at twice that. Room to write every snapshot again
is kept besides the reserve, and a full broker empties segments that hold little but replaced records. Keep the reserve well above `unsaved_bytes`, and above the largest event times the number of streams on the file system.

The room for snapshots is held as an unlinked file, so that no other broker or program can take it. `df` shows it as used, and `du` does not. The broker counts it as free, and writes into it once
the file system is down to half of the reserve. That needs `fallocate`; without it, give each broker a file system of its own. Brokers on one file system share one reserve.

A session group's snapshot holds all its stored filters, so a disk needs room for them twice. A snapshot that is being written does not make the broker full, as far as it only replaces the
last one. The less there is to spare, the sooner the next is written, both to free the segments that the group's entries keep in use and so that it cannot outgrow the room that is kept for it.
It is begun only if it fits on the disk, and waits meanwhile for segments to be cleaned or trimmed. On a full broker, a group with few new entries rests for up to eight `watermark_interval`s between snapshots.

If other files do take every byte, writes wait, and the disk counts as one that hangs. Its logs move, and its copies are then discarded. Nothing
replaces their segments, so they are removed without a flush, ahead of the writes that wait.

**A full disk** is left for a broker that has room for the log and for what the log grew by in the last minute, in another
site if need be. Brokers with room for twice the log's size come first, and only to such a one does a log move of its own accord. A broker
that was full must first have had room for `failback_delay`, and that doubles each time that it soon fills again, up to 64 times. Thirty round trips, to that broker, the other holder or etcd, whichever is furthest, are added to that.
A log of up to a 64th of `disk_reserve_bytes` goes even to a full broker, if that puts its copies on separate hosts. If a copy
ought to leave a full disk or its partner's host, and fits nowhere, `weir status` says how much room it needs.

### Sizes for operators

`weir_retention_used_ratio` is the share in use of its *room for events*. That is its capacity less a minute's writes, which count as between a
tenth and a half of it. Status warns from 50%.

The index takes 9 bytes an entry, and a stream with even a few thousand events a second makes 1,000 entries a second. So each GiB of
`log_index_bytes` lasts 30 hours for one stream. A broker usually holds one or two, and one more after a failure.

Keep `disk_reserve_bytes` well above `unsaved_bytes`, above three times
`segment_bytes`, and above the largest event times the streams on the file system.

A conflating process that resumes after much was left unconfirmed has it read again for each 32 MiB of different keys. A session that is over two seconds behind may have to catch up before it gets a snapshot. If the time of the ID at which a replay starts is yet to come by another stream's clock, that stream allows for the difference.
