# What a warm backup costs when nothing fails

**Status: partly replaced.** [upkeep-in-spare-time.md](upkeep-in-spare-time.md) says when a backup gives way.

**Problem.** A [warm backup](failover-at-peak-load.md) parsed and indexed every change. In a profile of Tidewater on 9 brokers that was 4 of the 15 µs
that a change costs all brokers together, or 0.6 cores: 2.3 µs in the index, with nothing prefetched, and 0.6 in the parser.

| Option | Verdict |
|---|---|
| Coalesce the changes of a second | Not built. Even a busy filter changes only every 3.6 s, so by calculation it saves a tenth |
| Leave the busiest sessions out until the takeover | Not built. It needs a measure of how busy each is, and moving a session in or out costs as much as several seconds of its changes |
| **Defer each new selector in a queue of bounded work** | Built. A later change to the same filter drops the earlier one, so the queue keeps whichever filters change most, with no measuring |

The queue holds 30 ms of estimated work, which is about 16,000 of Tidewater's filters. A group has 60,000, of which 12,000 get four fifths of the changes. By calculation a selector
then stays for 7 s, and 70% of changes are never compiled. A run of under 10 s flatters it, since the queue is still filling. With evenly spread changes it would save a
quarter. The rest are indexed 16 at a time, with their cache misses overlapped.

A worker indexes the queue while the broker takes over, which takes about as long, and the sessions wait for it if need be. A backup that is due to be handed the group empties
the queue first. So does one whose group has been quiet for 10 s.

A crash or a hang in this work is blamed on the session, as in the edge's own index. The report goes to the primary, which quarantines the session, and no backup then compiles it.

## When the broker is behind

The queue is bounded by work, so it is shortest just where filters are dearest. A filter of many terms takes 20 µs to compile and index. The queue then holds a few tenths of a second, and the backup repeats nearly every change,
which by arithmetic is three cores at Tidewater's rate of changes.

So while its own edge's events are over 30 ms late, or in a burst, a backup indexes only what has waited 10 s or does not fit in 16 MB. It also slows the warming of new sessions while events are late. By calculation it then indexes a fifth of the changes.
The price is a takeover in that state, which has up to 10 s of changed filters to index first. That is never more than a cold one has.

Random load 760001 on six brokers, one run each on a busy machine: p50 803 and p99 16,515 ms before, and 360 and 1,835 after. The machine's other work may explain much of that.
