# Upkeep in batches, and in spare time

**Status: partly replaced** by [failover-step-by-step.md](failover-step-by-step.md). It replaces [upkeep-out-of-bursts.md](upkeep-out-of-bursts.md).

**Decision.** Workers apply a session table's entries about 100 KB at a time. A warm backup indexes only while its broker's thread has time to spare. Routine progress shares an entry for up to 50 ms.

## Session tables had come back to the loop

They were meant to be applied by workers, but a profile showed over half of that work on the loop. Any reader of a table applies all that is queued, and three callers that needed no record had become
readers: the check for restores in every turn, and the count of sessions and the check for a break ten times a second. So a primary's table never had enough queued for a worker.

A table now notes whether a queued entry can alter its history or which sessions it has. Those callers apply nothing otherwise.

## When a warm backup gives way

| Signal | Verdict |
|---|---|
| A burst of arriving bytes, or events that are 30 ms late, with the work spread over the next half second | That was three mechanisms. Deleted |
| Whether the edge's last turn ran out of time | At half load some turn does so in most periods, so the backup would stay cold. Reasoned |
| A thread of the lowest priority | It could be preempted while it holds the allocator's lock, and a takeover would wait for it. Reasoned |
| **Whether the thread has worked or queued for under four fifths of the last 10 ms** | Built |

While it gives way, it defers up to 16 MB or 10 s of selectors, as it did while events were late.

## Routine progress

With 1,000 events a second and 200 connections, routine progress took a quarter of all processor time. Each confirmation was an entry, with two flushes and five turns. An entry that has only such
progress now waits for half of the time between checkpoints. The price is that up to 50 ms more events are repeated if a subscriber and its edge both die.

## A failover is no quicker

Two things were changed for it. Sessions that only resume write no note and share one entry. Stored filters are loaded in spare time, first for the sessions with the most changes waiting.
With one of nine brokers killed at full load, the longest delay was 188 and 225 ms, against 185-247 before. A change waited up to 1.7 s. Deferring less work at the backup, or none, made no difference (235 and 227 ms).

| Step | Ends after, in ms, in those two runs |
|---|--:|
| etcd names the new primary | 35, 48 |
| Its sessions have found it and asked to open | 95, 112 |
| They have borrowed the warm index, and their replay starts | 122, 149 |
| The replay has caught up | 199, 257 |
| The last session's own filters are loaded, so its changes can go on | 1,950, 2,160 |

The replay is the longest step of an event's wait. A change need not wait for the whole of its session to load, but quotas are counted from loaded filters, so that was not built.
