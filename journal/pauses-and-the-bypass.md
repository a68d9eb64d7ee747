# Pauses and the bypass

**Decision.** A parent stops matching, and blames a child, only for time that the index's own count of its work explains, or after ten dear batches in a row (`src/core/flow/match_bypass.h`). A replay never makes it do either.

## The problem

[A relay's defence](remainders-in-summaries.md#one-tenants-dear-filters) against dear entries went by its thread's processor time. On a virtual machine that includes the time for which the host has taken the processor away.
So one pause of 25 ms looked like dear filters. The relay then sent everything to all its edges for two seconds, which is the last thing that a starved machine can afford, and any edge that made four times the median work had to flood for 30 s.

On [80 machines](relays-on-80-machines.md) that happened even on Tidewater, whose entries take half a microsecond an event:

| Load | Bypasses | Edges told to flood | Longest delivery, s |
|---|--:|--:|--:|
| Tidewater | 1 | 1 | 0.7 |
| Tidewater, on 1,000 brokers | 3 | 14 | 7.0 |
| Random 413065, three runs | 1, 2, 13 | 0 | 1.5, 2.0, 11.5 |
| Random 285013, three runs | 12, 13, 32 | 7, 14, 25 | 19.4, 12.0, 9.2 |

An edge that floods on the last of those is sent about 300 MB a second.

## The rule

The index samples its checks and its walk, to charge tenants. A pause does not show in that count. Time is believed up to three times the count, and then acts as quickly as before. Time beyond that needs ten batches in a row, each 2 ms over
what matching may take. That still catches work that the index fails to count. A machine that is paused during a third of its batches gets there about once in 100,000. Uncounted work escapes the rule if cheap batches come between the dear ones.

With this rule relays bypassed matching only on the families `boxes` and `clauses`, which did fall behind. Random 285013 had a p99 of 205 ms and a longest delivery of 0.6 s, and 1,000 brokers had 152 ms and 0.4 s. Those were other machines, as busy as the second sitting's,
and the index had improved too, so the whole gain is not this rule's.

## Replays

A replay is matched on the relay's own thread. It had only the limit of 20 µs an event, so filters just under that held the thread for about 45 ms a chunk, and for 0.6 to 1.9 s under AddressSanitizer.
It may now take what matching is worth, as the bypass counts that: 2 µs an event, twice the time to send it to the children that are replaying, and half a millisecond. The rest of the chunk is sent unmatched. For events of 280 bytes that is under 2 ms a chunk.

| Not built | Why |
|---|---|
| Matching replays on the workers | A job has the index to itself, so live events would wait just as long. A broker with one thread would gain nothing |
| The live rule, with its two seconds of bypass | Replays run flat out, so they would make edges flood after every failover |
| Slices of a chunk | They bound the turn, but another tenant's replay would still crawl at 20 µs an event |

The price is that a replay through entries of 5 to 10 µs an event is only partly filtered.
