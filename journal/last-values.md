# Last values and snapshots

**Problem.** An algorithm that starts, or moves its band, saw nothing of a symbol until that next traded. It could not tell a quiet market from a price outside its band.

## Where the extra facts travel

Times, keys, deletions and replaced values all have to get from a stream to an edge, past code whose cost for each event is the main job.

| Option | Why not, or why |
|---|---|
| New fields for each event of a batch | Every relay and edge would decode and copy them, whether or not anybody uses keys. Three formats change |
| Marks in the event's shape | Released clients would be sent them, or each event would be rewritten for them. A time would make every entry a new shape |
| A trailer on the publisher's name | Chosen. A run of events already shares its name, and every entry already begins a run. No format of a flow changes. It costs 9 bytes for each run, and one comparison to strip |

A run shares one time only if the time is fixed before its events arrive. The time of the entry's first event would do, except that an event could then be older than the moment at which it was sent, and a replay from that
moment would miss it. So it is the time at which the entry is due to be appended.

## Reading as of an offset

The rows must be as of the change's offsets, which the stream has passed by the time that it is asked.

| Option | Why not, or why |
|---|---|
| Read the newest values, and have the edge skip the live events that they cover | A delivery would no longer list exactly the subscriptions that accept it |
| Read first, and bring the rows up to date at the edge | The edge would have to keep a whole snapshot, and match a filter that is not yet in force |
| Copy the table's pointers when asked | A million of them would stop the loop for milliseconds |
| Remember replaced values for two seconds | Chosen. They are in a queue, and each value has its predecessor's number there, so forgetting one touches nothing else. A reader pins its offset, within a limit |

The table is an ordered map, whose keys begin with the matching key of their first attribute. That one order serves the lookup for `symbol IN (...)`, the cursor of a scan and the cursor of the stream's own snapshot, and it never rehashes.

A batch of changes makes one query for each stream. The primary runs only the terms, within a budget for each turn, and the edge runs the whole filter with the entitlement.

A snapshot first waited until its session was live, since an older offset may have been forgotten. A session at the end of a long path then never got one (`weir_sim --keys --seed 699`). It now tries where any change would take effect, and tries again if
that is too old. Trying again did not help a session that stayed behind, so the history is now [longer than two seconds](late-snapshots.md).

## Figures

These are single runs on 32 quiet cores, with 9 brokers. `bench/keys` gave the first table, with a million keys.

| What | Time | A bystander's longest delay |
|---|---|---|
| Publishing every key | 733 ms | 75 ms |
| A snapshot of one key: the median, and the longest of 200 | 3.7 ms, 8.0 ms | 4 ms |
| A snapshot of everything | 302 ms | 6 ms |
| A replay of the million events | 274 ms | 116 ms |
| Opening 30,000 sessions, and then 8 snapshots for each | 1.3 s, 2.0 s | 133 ms |

`bench/load/hops --seconds 4` gave the second, at full load. Nothing was wrong in any run.

| Options | Delivery p50 / p99 | Brokers' cores |
|---|---|---|
| None | 9 / 41 ms | 15.9, as against 16.1 before events had times |
| `--key symbol` | 13 / 152 ms | 18.5. The busiest loop is at 92%, since each event is followed by the value that it replaced |
| `--key symbol --leaves`, with leaves made on the loop | 1.5 / 3.9 s. The load is not carried | 17.8 |

Leaves are therefore now made by the worker that encodes the connection, unless the session conflates or has a change open.

| `hops --seconds 6`, single runs, p50 / p99 | No keys | `--key symbol` | And `--leaves` |
|---|---|---|---|
| Leaves on the workers | 12 / 46 ms, 15.0 cores | 30 / 160 ms, 16.9 cores | 2.3 / 5.9 s, 19.2 cores |
| After the changes below, and others to rounds | | 25 / 180 ms, 17.7 cores | 0.54 / 2.4 s, 19.8 cores |

The host took time from all of these runs but the last, so the two rows say little about each other. Leaves for every subscription are still not carried. Each trade draws its volume afresh, so a key
often leaves a filter with its next event, and the bytes written are 2.3 times those without keys.

| Change | Profile samples at 8% of the load, before and after |
|---|---|
| `CachedMap` puts a direct-mapped cache before the ordered map. It showed no gain in latency | About 1,070, and 520 |
| The client finds repeated leaves in a `DedupTable`, not a `std::map` | 340, and 170 |
| A `Diversion` keeps its last value inline, and a leave's key is extracted once for all its sessions | No gain was shown. What remains is a cache miss on the session for each match |

Those misses would go if a round subtracted an event's matches from those of the value that it replaced, before it looked at any session. Leaves could also travel within frames of deliveries. Neither is built, and conflation still runs on the loop.

## Checks

`snapshot.pml` holds in 1.4 million states, and each of its 7 shortcuts breaks it. `weir_sim --keys` is a mode of its own, so that the other seeds keep their workloads.

## A deleted tenant's values

Nobody could delete them, since the name's next owner has other pseudonyms. A stream's primary now logs that they are dropped, 4,096 at a time. Going by the tenant's `is_deleted` would have been wrong both ways: a name that is
given out again at once would keep the old values, and a primary with an old copy of the record would drop the new owner's. So the record counts its deletions, and each publisher has the count at which it was opened.
