# A failover, step by step

**Status: stands.** The aims were a longest delivery of 150 ms after a crash and 700 ms after a freeze, on nine brokers at full load. **The first is missed.** The second was met in one run.

## What was changed

| Change | Why |
|---|---|
| A change loads only the filter that it concerns. The rest of a borrowed index is loaded in the background, after the heartbeat timeout. | A change had waited for its whole session, and for the sessions before it. |
| A turn may spend up to 8 ms of saved time on new connections (`AcceptBudget`). | A busy shard took about one a turn. Opens came until 340 ms, clients hedged, and the replay ran four to seven times. Now it runs once. |
| For 120 ms after a peer is lost, no frame is held, no flush awaits a tick, and the shard does not rest (`waits::hurry`). | Each small step waited for something to share. In simulation a failover fell from 48 ms to 38. |
| While etcd is awaited, a backup has a worker compact its session table, and dials the streams' primaries. | Both had come after the takeover, and the first on the shard's thread. |

No message or order of messages changed, so no model did.

## Measurements

Each figure is one run on 32 cores, with TLS, in milliseconds. `hops` is `bench/load/hops --fault`. The last three changes were not timed apart, and the last column's build also logged each step.

| | Before | With the first change | With all |
|---|--:|--:|--:|
| `hops`, crash: longest delivery | 478 | 392, 460 | 230, 215 |
| `hops`, crash: longest change | 2,600 | 624, 741 | 411, 365 |
| `hops`, freeze: longest delivery | | 889 | 690 |
| `hops`, freeze: longest change | | 1,436 | 1,045 |
| The judged load, crash: longest delivery | 212 to 306 | 309, 205 | 229, 221 |
| The judged load, freeze: longest delivery | 695 to 821 | 749 | 662 |

Those runs of the judged load's crash show no clear gain. Three later alternating pairs, of 4434ec24 and dc47574e, gave 371, 268 and 216 against 169, 197 and 208.
Other work on the edge landed between the two sittings of `hops`, so not all of its gain need come from these changes.

## Where a crash's time goes now

| Milliseconds after the crash | Step |
|--:|---|
| 2 to 12 | Clients lose their connections. |
| 14; 46 to 50 | Streams are proposed; groups are, having missed the witness's first poll. |
| 42 to 90 | Backups take over. |
| Until 87 | TLS handshakes, at nearly 1 ms each on the one thread that accepts. |
| 90 to 117 | Opens arrive. |
| 130 to 157 | They are saved, and sessions start. |
| 159 to about 260 | One replay. |

## What to try next

1. Both threads of the survivors have a turn of 25 to 40 ms that ends about 40 ms after the crash. Its cause was not found.
2. Let groups share the streams' poll of the witness.
3. Name the backup in `Opened`, so that a client goes straight there.
4. The replay is still the longest step.
