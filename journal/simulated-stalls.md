# The last stalls in the simulator

**Status: a record of bugs.** It traces the stalls that long runs of the simulator found on long paths and nearly full disks, and
gives the fix for each.

Eight seeds of two long runs were left open: seven at `34d1b75` and one at `ceb33be`. At one failure in 100,000 seeds, another long
run says little, so the simulator was also biased towards the conditions of those seeds. Each fix of a broker has a story.

## Faults in the brokers

| Seed | Cause | Fix | Story |
|---|---|---|---|
| 2015770, 2124861, 2150100 | One event was all that a turn may write. The first session on a connection got it, and the second was left out and fell behind. With the two in different places the replay could not pause for the full connection, so it was thrown away, at one round trip for each event | An event that is already on a connection goes to all its sessions, which costs a few bytes each | `LongPath.KeepsAReplayOfLargeEvents...` |
| 2181760 | A batch from a relay that was behind in fences took all the room for waiting batches. Later ones were merged into it, so it moved ahead of every repair, and no fence passed again | The oldest waiting batch is never moved | `Links.FencesPassAfterAMove...`, `TapTest.LetsAMarkerThrough...` |
| 2192124 | The snapshot held about 1,800 refusals. Only a later change told the log that the client had heard them, and none came | An idle session with more than 32 is sent a checkpoint, whose confirmation says the same | `FullDisk.GetsBackTheRoomOfRefusedChanges...` |
| 3043314 | Two session groups stayed on a crawling disk because the only other broker within reach was full. They saved their floors seconds late, which held back trimming. This is not the cause of seed 10427 | A session group refuses nothing on a full disk, so it moves at once. A stream still stays | `SlowDisk.ThatCrawlsIsLeftBySessionGroups...` |
| Biased | A replay chose its window once, from the shortest round trip that its link had ever had. When the path became longer, it was slower than the publishers | The window is widened with each batch, by the shortest of the last 16 to 31 round trips. Judging silence still uses the shortest ever | `Links.AReplayWidensItsWindow...` |
| Biased | Each event was larger than `unsaved_bytes`, so a stream with a far backup saved one in each round trip | Eight entries may always be unsaved. At the default that matters only for entries of over 2 MiB, of which a log may now hold 32 MiB | `Links.AStreamWithAFarBackup...` |
| Biased | A move wanted room for twice the log's size. A session group whose filters took over half of a broker's room therefore kept both copies on one host, beside an empty broker on another | To part the copies it is enough that the log fits, as it now is for leaving a full disk | `SharedHosts.PartTheCopiesOfALog...` |
| Biased, 8200182 | With 50 kB of room and a long path, the holders of the streams were full and then not full every few seconds. Their session groups left and came back each time, one of them eight times in 30 s | A log that need not move waits before it goes to a broker that was full, and the wait doubles each time that broker soon fills again. A log that must move does not wait longer | `FullDisk.ThatKeepsFillingUp...` |

A review found a fault in two of these fixes:

- The wider window fed on itself. On a narrow link a replay's own queue raised the round trip, and so the window, until other
  subscribers' events waited 1,442 ms. A heartbeat that has more than `chunk_bytes` ahead of it now measures nothing, and they wait 170 ms
  (`Links.AReplayKeepsItsWindow...`). A queue in the kernel or on the way still counts as part of the path.
- A session without filters was sent no checkpoint after a failover, so it kept its refusals (`FullDisk.GetsBackTheRoomOfRefusedChangesAfterAFailover`).

On the event path this adds one comparison to a branch that is taken only when a turn is out of room, and one to the test for
congestion, which is reached only beyond `unsaved_bytes`. A change tests one more flag. No full-load run was made.

## Faults in the simulator

- **2104542.** The slow reader paused after each frame while its unread bytes stood still, so it took its broker for silent. No real
  client does that: on a slow link bytes keep arriving, and a stuck process is not charged to its broker. Bytes now arrive during the
  pause (`Links.ASlowOneKeepsItsClient...`).
- **2039299.** A subscriber had closed, the seed preferred refusing publishes to ending sessions, and its events filled the disks. Events
  that were sent again then waited for room, [as promised](../docs/promises.md), and nothing restarted the subscriber
  until they had been answered. The round now restarts it, and still insists on every answer.
- **The same wait, where no room can be made**: stored filters take over half of a full broker, or a subscriber is away while etcd is
  down. After the whole 30 s, and only if no more publishers are waiting than the brokers are then keeping waiting for room, the round goes on without those events, and
  without the close of their publisher. Changes must still be answered, and the events must be at the end of the run.
- **A stream on a crawling disk** does not leave it for a full one, as `docs/disk.md` says, but the check wanted every log gone. After the
  whole 30 s it now excuses a stream's backup, if the brokers that could replace it had room for less than 10 s of that time.
  Room on the primary's own host does not count while a broker on another is merely full.
- **Copies on one host** cannot be parted while stored filters leave no room for the log on any other. After the whole 30 s the run
  goes on without losing a host. At its end, when the filters are gone, the copies must be apart.
- **A client a second away** was ended to make room when `floor_tick` was a tenth or a fifth of that. The check allowed for a `session_limit` of a
  few round trips, but not for the ten ticks after which room may be made. It now does, if they are less than five round trips.

## The biased runs

[The patch](../experiments/sim-bias.patch) reads words from `BIAS` in the environment. `long` and `disk` make most rounds a long path
or a failing disk, `tiny` shrinks the buffers, `swamp` swamps a subscriber before most rounds, `room` gives every seed little room and `tight` the
least, and `hoard` gives most seeds a session with hundreds of filters.

| Bias | Seeds | Failed | Why |
|---|---|---|---|
| `room hoard tight` | 3,000 | 8 | Copies on one host, before that was mended |
| `room disk`, `room long tight`, `long tiny swamp` | 600 each | 0 | |
| `room hoard tight` | 2,000 more | 1 | The check counted room on the primary's own host |
| `room disk tight` | 2,000 | 1 | The check wanted a log moved to a broker where it did not fit |
| `room long tight`, `long tiny swamp` | 1,000 more each | 0 | |
| `room hoard disk tight`, at `86170f1` | 1,000 | 0 | |
| `room long tiny swamp`, at `86170f1` | 1,000 | 1 | Seed 8200182, before that was mended |
| `room hoard disk tight`, at `e9d40aa` with that fix | 600 | 0 | |
| `room long tiny swamp`, at `e9d40aa` with that fix | 400, among them 8200182 | 0 | |

The rows are in order of time, and all come after the first six fixes. The counts of the runs that led to those were not kept.
Without the patch, seeds 5,008,001 to 5,014,000 pass at `86170f1`.

## What did not work

- The first fix for 3043314 also moved a stream to a full disk if it was refusing publishes anyway. That would copy its history into
  the other broker's reserve, and it was dropped.
- The first excuses in the checks were too wide. One counted every publisher that had ever waited for room, and took a third of the room
  in filters as enough. Another went by the majority of its looks, half of which fall in the first few seconds.
- The first story of the replay passed on the old code, since its connection never filled. So did a story that only moved a busy edge
  between relays. The order had to be scripted.

## Left as it is

- A refusal is an entry in the stream's log. While nothing can be trimmed, publishers that keep trying go on filling the reserve: in seed 2039299
  the journal reached 97 segments, in a room of 17.
- Events that are sent again wait for room after any change of primary, although a backup that stayed up can have lost none that were
  delivered. If the log recorded that, they could be refused at once.
