# Transit and the shard, on two threads

**Status: stands.** It replaces [sockets-on-workers.md](sockets-on-workers.md).

## The problem

Nine brokers took 14.5 cores for Tidewater. With every read and write kept on the loop they took 2.4 fewer, at the same latency. The difference went on passing
small batches between the loop and the workers: a wake-up each way, cold caches, and a turn for each job's end. But on three brokers one loop could not do it all, and the worst second rose from 50 to 221 ms.
Rounds that run to their end on the edge's thread make that worse, since every event that passes through the broker then waits for them.

## The options

| Design | For | Against |
|---|---|---|
| One thread, with workers for heavy batches | The cheapest: 8.2 cores on nine brokers | It is full in every burst, with a worst second of 113 ms. It remains as `threads=1`, and for idle brokers |
| Several edges, each with its own state, and only mailboxes between them and transit | No lock, and changes could use many cores | The edge uses accounts, the clock, links and its groups' replicas in hundreds of places. A connection's sessions may be in several groups, but share one sequence of checkpoints. Each edge would repeat the matching. Not built |
| Transit parks the shard whenever it must call the edge | Small | It would wait in the middle of a replica's change of role, while the shard called that replica. The simulator could not run that. Not built |
| **Everything that can reach the edge is on the shard's thread, and one lock guards what is shared** | Transit never waits for the edge, so the simulator can run its turns inside the shard's. Whatever is not marked as unlocked is safe, so a mistake costs time and not correctness | The lock is a limit, and changes use one core |

## How it works

- **The mailbox** holds the edge's batches, the frames of session groups, and all frames for the directory. Flows have odd ids for relays and even ones for the edge, so transit can tell whose a frame is.
  Two callbacks from transit into the edge had to go. The edge now reads the table of takeovers before it delivers, and failures of etcd that a peer's frame causes wait for the shard's next turn.
- **A client's connection moves** to transit when it publishes and has no session, and moves back at its first other frame or its close. So no frame changes its order, and correctness never depends on where it is.
- **A thread reads and writes its own sockets.** A batch gets one worker for each millisecond of its estimated cost. All take sockets from one list, the owner takes what is left, and nobody is woken at the end.
  The shard does changes meanwhile. The agents, their commands and reports, and the timer that took a job back are gone.
- **A busy thread rests** after each turn, transit for half a millisecond and the shard until its next round. The other thread cannot wake it meanwhile.
- **Transit has a thread only while the broker is busy,** and for a second afterwards.

## Measurements

Full size, with TLS, for 8 s on 32 quiet virtual cores. Each figure is one run, and times are in ms. The first row of each load is 692bf544. The others also have one tick, rounds in one pass, and changes in spare time.

| Load | p50 | p99 | Worst second | Change p99 | Cores |
|---|--:|--:|--:|--:|--:|
| Nine brokers, before | 8.7-9.5 | 28-35 | 34-63 | 70-94 | 14.3-14.9 |
| One thread each | 12.0 | 84 | 113 | 201 | 8.2 |
| Two threads | 8.7, 10.0 | 25, 29 | 31, 39 | 104, 119 | 11.2, 11.7 |
| Two, with a worker only for each 3 ms of writes | 9.7 | 35 | 45 | 147 | 12.1 |
| Three brokers, before | 11.3-11.8 | 40-43 | 50, 51 | 106-113 | 8.1-8.5 |
| Two threads | 13.6, 13.8 | 39, 39 | 46, 48 | 2,425, 3,670 | 7.2, 7.4 |
| Two, with a worker for each 0.4 ms of writes | 12.8 | 40 | 48 | 2,556 | 7.9 |

## Where the time goes

These are the two-thread runs above, and one with 30,000 connections. All brokers shared one machine, so nothing here shows a real network or a slower host.

The limit for Tidewater is [computed](../docs/performance.md) from the costs of the hardware's operations: 4.3 cores, a p50 of 2 ms and a p99 of 5. It prices a write with TLS at 7.5 µs, and one costs this machine 13 to 15.

| | Limit | Nine brokers | Three brokers | 30,000 connections |
|---|--:|--:|--:|--:|
| p50 | 2 | 8.7, 10.0 | 13.6, 13.8 | 102 |
| p99 | 5 | 25, 29 | 39, 39 | 278 |
| Worst second | | 31, 39 | 46, 48 | 336 |
| Cores | 4.3 | 11.2, 11.7 | 7.2, 7.4 | 13.6 |
| Of those, the shards | | 6.2 to 6.4 | 2.4 | |
| Transit | | 3.9 to 4.0 | 1.5 | |
| Workers | | 0.9 to 1.1 | 3.3 | |
| Across all threads, sockets and TLS | | 4.3 to 4.4 | 3.0 | |
| Across all threads, the kernel | | 3.3 to 3.6 | | |
| Waiting for the lock, in seconds a second | | 1.4 to 1.7 | 1.05 | |
| Writes a second | | 157,000 to 166,000 | | 244,000 |

On nine brokers an event spends on average 0.6 ms in the publisher's socket, 1.8 waiting for its entry, and 2.3 to 2.9 being published, of which the flush is 0.9. Its round takes 1.5, and the write to the subscriber 1.4.
With 30,000 connections the round takes 36 ms, and the output waits 80 for its write.

**Why the last are last.** On nine brokers the calm seconds have a p99 of 15 to 20, and the worst are those of the bursts. A shard is probably full then, since it is about 70% busy on average.
On three it is 81% busy, and changes got almost none of its time until their share was [made to rise](changes-in-spare-time.md) while they stay behind.

## What stands in the way

The aims were 9 cores on nine brokers, a worst second of 25 ms on nine and on three, and a p99 of 150 with 30,000 connections. **All were missed.**

- **The second thread costs 3 cores on nine brokers.** Up to half of that is the wait for the lock. Changes hold it, since they use the broker's clock and telemetry. An edge with its own would need it far less.
- **One shard is the limit on three brokers.** Workers share its heavy rounds and writes, but not its changes.
- **Writes to many connections still have a fixed budget.** A budget that follows the losses on the port would let one client with a bad link slow all the others, and could not be judged on one machine. It was not built.

## Wrong guesses and faults

- **That the shard could count as stuck as soon as it was late.** After a pause of the whole process both threads are late, and transit then read nothing until the shard had taken a turn without its mail.
  A starved broker needed twice as many turns to hand a group over. The time now counts from when transit first sees the shard late.
- **That one thread could simply take over from two.** Its first turn handled new frames before those in the mailbox. The simulator, which takes one whole turn in twenty, found a primary that
  kept its backup's older report of progress for ever.

## A second reading

Somebody who had not written it read the mailbox, the lock, the moving of connections and the crash reporter, and found no fault. A crash on transit is put down to no session, as it should be.

One client then published from three names on the connections on which it also kept opening and closing sessions, 300 of them in all, which makes a connection move between the threads. Its load went on and off about once a second, so that
transit's thread started and stopped. Every session checked that its events were in order and without a gap. Nothing was wrong in 40 s on three brokers (611,000 events), nor with brokers paused at random for up to 0.9 s (658,000),
nor under ThreadSanitizer at a twentieth of the rate. There the thread never stopped, so starting and stopping it was not tried under the sanitizer.
