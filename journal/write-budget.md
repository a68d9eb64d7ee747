# Writing to thousands of connections

**Problem.** With 30,000 connections on 6 brokers, an edge waited 45 ms between rounds and then wrote to 5,000 sockets at once. So an event waited for the round, for the round to run, and for the writes
before its own. Nothing tied the number of writes to the cores that a broker has.

**Decision.** Rounds stay at most 8 ms apart. Their output gathers for each connection, and a token bucket (`runtime/net/write_budget.h`) lets those that have waited longest be written. An idle
broker has tokens saved, and writes at once. Nothing waits over 100 ms, because heartbeats wait too, and a connection with 8 KiB does not queue.

On 32 quiet cores, shared with the generator. One run of 5 or 6 s each, in ms. Other work landed between the first row and the rest.

| Time between writes, for each core | p50 | p99 | Writes; reads, a second | Cores: brokers; generator |
|---|--:|--:|--:|--:|
| No budget | 483 | 3,080 | | 16.4; 12.1 |
| 80 µs | 234 | 524 | 357,000; 224,000 | 17.5; 11.8 |
| 130 µs | 135 | 377 | 300,000; 239,000 | 16.6; 11.5 |

The default is 120 µs. At this load that is the same as 130, since the limit of 100 ms binds first. The cost is that a broker with 4 cores of its own and 1,000 busy connections writes to each every 30 ms,
where it could afford more.

**The target of 100 ms is missed.** The wrong guess was that writes were the whole cost. There are nearly as many reads, since each change and each confirmation is a packet, and the machine is full
before the burst begins. Only fewer packets from clients, or cheaper ones, can mend that.

## Following the load

A write and its reading cost about 28 µs in all, so the interval between a connection's writes is the one large cost that can give way in a burst.

- A write now counts for 100 µs times the loop's [slowdown](linger.md#following-the-wait-for-a-processor), and may wait 175 ms. A connection that has been quiet for that long skips the queue, so no silence is longer than before.
- 1.2% of deliveries were held by a change, and so queued twice: once for the checkpoint and once for themselves. They now skip the queue when released.
- A publisher sends five packets in the time that an answer takes, at most 3 ms apart. On nine brokers, reads fell from 143,000 a second to about 105,000, with [sockets on workers](sockets-on-workers.md).
- What a round needs of a connection is at its start. `TcpNetwork::find` fell from 0.20 cores to 0.04, and `backlog` rose from 0.03 to 0.11.

These were not timed apart. On a machine that was also compiling, single runs had a p99 of 336 before and 258 after, with 320,000 and 249,000 writes a second.
