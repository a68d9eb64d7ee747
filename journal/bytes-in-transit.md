# The bytes from a publisher to an edge

**Decision.** A batch's events are shared, not copied, from the buffer that they were read into as far as the next sockets and the edge's round
(`src/base/shared_bytes.h`, `src/core/flow/batch_frames.h`). A batch refers back to a shape that it has had already. A busy broker prepares a blank
file for its next segment.

## The problem

`telemetry` on six brokers fell 10 s behind. Its events average 320 bytes, every edge gets all of them, and both holders write them. The suspects were
the disk, the loop and the links' limits. The first cause was none of those, but [a policy that overreacted](policies-under-overload.md).

With that mended, one run on 32 quiet cores had a p99 of 2,753 ms, and one with its data in memory 2,818. So **the disk was not the limit**. Both runs
skipped children, which is in the same entry.

## Counting the copies

These are the copies of one event's bytes among six brokers that flood, counted from the code.

| Where | Before | Now |
|---|--:|--:|
| Primary: events, entry, journal, cache, aligned pages, Append | 6 | 6 |
| Backup: journal, cache, aligned pages | 3 | 3 |
| Primary: from the log to three relays | 4 | 1 |
| Three relays, to two edges each | 6 | 0 |
| Six edges, gathering a round | 6 | 0 |
| **On the loops** | **25** | **10** |

Before, copying was 9% of the loops' samples, encryption 13% and the kernel 25%, and TLS made another 33 copies. So the sockets mattered more, and
[have moved to threads](io-threads.md). Sharing was not timed by itself. Batches under 2 KiB are still copied.

What remains, as a share of a loop that is half busy with `telemetry`, from sampled stacks: starting the flush 7%, the journal and its cache 5%, checking and
encoding publishers' events 4%, checking batches 2.6%, and sending from the log 2.3%.

| Not built | Why |
|---|---|
| Validation on the workers | It is 2% of a loop, and waking a worker costs the loop about as much |
| Starting flushes on a thread | The wake-up would take a quarter of the gain, and add about 150 µs to each commit. This is an estimate |
| Trusting peers' batches | A malformed one would lose events silently |

## Shapes

An event's shape was left out only if the event before had the same. Now three bytes can say how far back an equal one lies. A distance needs no table in the
decoder, leaves its views pointing into the batch, and lets batches be joined unread.

| Bytes between sites for an event, at the full rate | `telemetry` | `logs` | `payments` |
|---|--:|--:|--:|
| Before | 320 | 199 | 138 |
| With references | 297 | 179 | 109 |

Delays in those runs, on a shared machine, showed no gain. The forecast for `telemetry` was twice as much, but it has hundreds of shapes, and an entry has only about a hundred events. A mask of the
attributes that are present would suit such loads. Every reader would then have to rebuild each shape, so it was not built.

## The commit

On 9 brokers an entry took 6.0 ms from append to saved, and 3.1 with its data in memory. Direct synchronous writes by `dd`, one run of each on a quiet machine:

| Writers and size | Into allocated space: µs; MB/s | Over written blocks |
|---|---|---|
| 1 of 16 KiB | 218; 74 | 144; 113 |
| 9 of 16 KiB | 1,096; 134 | 451; 326 |
| 18 of 8 KiB | 1,545; 95 | 687; 214 |
| 6 of 128 KiB | 957; 820 | 583; 1,347 |
| 6 of 1 MiB | 3,366; 1,868 | 3,014; 2,087 |

*Wrong guess:* that a second flush in flight would save the wait for the first. The third row is that case. This disk is limited by its requests, so each flush only takes longer.

[Old files are reused](disk.md), but with large snapshots none is free for the first gigabyte, nor while a backlog grows. So the disk's thread now writes zeros
into a spare, 256 KiB at a time, at twice the pace of the appends. Zeros had been rejected before for their tail, but that was on the flush's own path.
At first every flush under 128 KiB earned zeros, and `telemetry` wrote 665 MB/s in place of 390. The limit is now 32 KiB.

Together with I/O threads, append to saved went from 6.0 to 4.0 ms, and a flush as the loop sees it from 1.8 to 0.8. The one run that left out only the blank files was spoilt by the host,
so the table is the only figure for them alone.
