# A third copy, so that a failover needs no snapshot

**Status: stands.** It follows [failover-at-peak-load.md](failover-at-peak-load.md).

**Decision.** The backup of a large session group passes its log on to the broker that would become the learner. Snapshots copy each session's
selectors as one block. All the sessions of a takeover share one replay, which reads the oldest events first.

## The problem

Killing the busiest of 9 brokers at full load had once cost 254 ms, and now cost 905, 1,575 and 5,251. The brokers' logs, and timers around each part of the loop,
showed five causes. Times are in ms after the kill.

| Cause | Evidence |
|---|---|
| A rule for outages, that a session joins early only once its fence has passed somewhere, also caught the borrowers, whose fence has only just been asked for | They queued for the two usual places of replays. The third wave began at 956 and ended at 1,634. No test looked at when their replay begins |
| A link is read 256 KiB in a turn, and sockets stayed on the loop, whose turns grew to 30 or 40 ms | Snapshots took 170 ms even once they were cheap. Live events queued behind them and behind replays (`child_skipped`), and were replayed in their turn. That is the run of 5 s |
| Each wave of sessions fetched and matched every event again, and a primary sent one chunk in a turn for all of them | Six replays at one edge, none of which gained on the load |
| Each survivor sent and received 24 MB of snapshots, and wrote as much to the disk that etcd and the streams' takeovers were waiting for | Streams took over at 100 or later, and at 40 without those writes. Groups took over at 135 to 230 |
| Events that publishers send again lie at the end of their stream, although they are the oldest | In eight runs the longest delay was within 75 ms of the replay's *end*, and not near its start |

## Options for the snapshot

| Option | Verdict |
|---|---|
| Copy selectors in blocks, not one note for each | Built. A snapshot is then mostly copying, but in four fresh buffers one after another, and 24 MB still took 53 ms of the sender's loop |
| Begin the snapshot when the primary first falls silent | Not built. It does nothing for a crash |
| Name the learner in etcd before it has the snapshot | Not built. If the new primary's disk were then lost, both named disks would be empty, though only one copy had been lost |
| Deliver to resumed sessions before the takeover | Not built. About a tenth of the sessions have a change that the backup holds and the client has not heard of. It cannot be acknowledged from one copy, so the backup would need every session's earlier filters too. And a primary that is alive and replaces this backup would have to fence it |
| Have the primary feed a third copy | Not built. That copy could be ahead of the backup, which would then have to send a snapshot after all |
| **Have the backup feed it** | Built. It is always a prefix of both holders' logs |

The third copy is never promoted. After a failure its broker is invited afresh, as any learner is, and is merely found to lack only a few entries. So the rules
for proposing a learner are as they were. What is new is that a backup overwrites a third broker's disk while it still follows its primary. That broker
agrees only if it has no source and no token, so nobody can have proposed it. `backup.pml` holds with that step, in 1.7 million states.

It is kept only in the backup's own site, and only for a group with 16 MiB of filters. So sites of one or two brokers have none, and nor do the small groups of a large cluster.

## What each step gained

The longest delay after SIGKILL, in ms. The fault comes 70 ms after a threefold burst, so the replay takes that in too. Nothing was wrong in any run.

| Build | Shared machine | Quiet machine | Groups taken over at |
|---|--:|--:|--:|
| Before | 1,393 | 905, 1,575, 5,251 | 150-180 |
| Borrowers join at once, waves share a replay, selectors in blocks | | 1,216, 1,405, 1,615, 2,722 | 230-300, quiet |
| And sockets leave a busy loop | 465, 532 | | 135-185 |
| And cheaper rounds and forwarding, without the third copy | | 429 (disturbed) | 185-207, quiet |
| With the third copy | 238 | 351, 542 | 40-86, quiet |
| The same, with the fault away from the burst | | 247, 284 | 38-78, quiet |
| A stream that failed over is replayed first, and [sessions are spread evenly](placement-by-load.md#the-balancer-unbalanced-an-even-load) | 346, 415 | | 52-59 |
| The replay gives the workers 7,000 events at a time, and each connection is checkpointed every 100 ms, not 133 | 192 | 207, 208, 242 | 23-74, quiet |
| The same, with the fault away from the burst | | 253 | 50-84, quiet |

The rest of the broker grew cheaper between these rows too. Before the last step the workers were 22% busy during the replay, and the loop did a third of the matching itself.
The replay now starts at 100 to 140, and takes 130 to 180. Changes have a p99 of 106 to 160 over the run, where it was 1,900. The longest still takes 1.6 to 2.3 s, since 110,000 filters
are loaded 600 between two rounds. Sessions with the most changes waiting go first.

One broker was also drained, restarted and given its logs back at full load, without TLS. On the shared machine, before the last two steps, the longest delay was 174, bursts included. The only run on the
quiet machine gave 2,612 while its host withheld five cores.

## Streams with many keys

A stream's snapshot has its last values, so its failover took about a second for each million keys: 3.7 s with four million on nine brokers. Every tenant's changes waited too.
A stream with four times `third_copy_bytes` of values, which is about 250,000 small keys, now has a third copy as well. The factor is there because that copy is sent every event,
and so adds half to the stream's writing. With four million keys a light feed's longest delay after a kill was then 258 ms (`bench/load/overload kill-with-keys`, on a busy machine).
A keeper counts the values against its memory before it goes on keeping them.

## What is left

- Half of the replay, or more after a burst, is events that the clients have had. A client could say how far it has read, but a stream takes an offset that it does not know for a sign of lost entries, so that
  needs a check first.
- The loop waits while the workers replay. The replay reads 2 to 3 million events a second, where four busy threads could read 6.

## Wrong guesses

- That snapshots were slow because of their encoding. Making them several times cheaper changed nothing until sockets had left the loop.
- That a replay's delay is that of its first event. It is that of the oldest, wherever that lies.
- That clamping a snapshot's saved mark to its head was harmless. A test had relied on a learner's refusing a source whose marks are impossible.
