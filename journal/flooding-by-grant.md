# Flooding needs a grant

**Decision.** A relay lets its edges flood only while it could afford it if all of them did, and can withdraw that at any time (`flow::FloodGrant`). An edge that takes sessions over asks for every event only under that grant, and only
until it has sent their filters' entries. Without the grant it sends them first.

## The problem

On 80 machines [a lost site cost 12 s](threads-on-80-machines.md). All its sessions went to one other site, where:

1. Each edge borrowed their filters from its backup's index, and added TRUE to its summary until it had loaded them.
2. Its policy saw a summary that kept nothing back, and dropped it after one sample.
3. Each relay then owed 27 edges its whole lane, 243 MB a second in place of 25. It skipped them, and they asked for replays: 367M events were replayed, for 12.5M published.
4. An edge may not stop flooding while its fences are late. Flooding began 32 times, and ended once.

## What changed

| Step | Now |
|---|---|
| 1 | Nothing is borrowed without a grant. The sessions are loaded as any others are, and their replay is filtered at the relay |
| 2 | Samples do not count while filters are borrowed, or for three seconds after. A summary that has once paid is dropped only after three seconds of samples agree. That also protects the relay above, and the siblings of an edge for which matching is bypassed |
| 3 | A relay has [seven edges](lanes-and-blocks.md), so their whole lane is 63 MB a second |
| 4 | A relay with more than four edges withdraws its grant when its lane times its edges is over `flood_bytes`, and renews it at half of that. A child then builds its summary however late it is |

The grant needs no model. A child's summary covers its members throughout a switch, whatever causes it, so a grant that is late or lost changes only the traffic.

## Options

| Option | Why not |
|---|---|
| Borrow the index, and add each borrowed filter to the summary | Not built. The summary takes 3 to 11 µs for a filter and compiling 1 or 2, while indexing is the only part that borrowing would spare. The borrowers' replay would still read the whole feed from the primaries, once for each edge |
| Grant to the first few edges that ask | It needs a question and an answer in the middle of a failover. Edges decide by much the same events, so one answer for all is nearly as good |
| Withdraw whenever a link is backed up | A link backs up when its edge is short of processors, too. In a site of two or three, a precise summary then [makes it worse](summary-precision.md#wrong-guesses) |
| A limit of 32 MiB | It would have kept sites of 5 to 11 brokers from flooding under heavy churn, which is their only relief |

## Measured

Fifteen brokers with `copies=two-sites` shared four busy cores, with 600,000 filters and 50,000 events a second. One site was frozen (`bench/load/roles --freeze 'c*'`). Each row is one run, and the counts are from 6 to 18 s later.

| | Edges that flooded | Pulled for each wanted | Events replayed | Longest delivery, s |
|---|--:|--:|--:|--:|
| Before | All 10, for good | 5.0 | 2.3M | 4.2 |
| With the grant | 2 at most | 2.2 | 3.6M | 5.2 |
| Never borrowing | None | 1.02 | 1.1M | **13.9** |

*Wrong guess:* that an edge should never ask for every event, or only if its whole site could take the feed. Its sessions then wait until every relay has indexed their entries. Ten brokers on four cores make that far worse than real machines
would, but blocks have made the brief flood cheap, so it stayed wherever it was granted.

That was wrong too. On 80 machines it made a lost site cost 33 s, so [it is no longer used for that](a-lost-site.md).
