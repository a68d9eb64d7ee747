# Checking the new index, rounds, flooding and positions on real processes

**Status: record.** A model that wrote none of the code tried to break the work that followed d5a52d1c. It found one crash, which is fixed, and no wrong answer.
Every cluster was secure, and shared its machine with compilers, so nothing here says anything about speed.

## What was found

**A STOMP client could crash a broker.** A durable subscription that was opened early could end while its output was held, and the gateway then wrote to its freed memory.
It took several SUBSCRIBEs in a row, missed messages, and a refusal or a disconnection. The promise check could not see it, since each of its STOMP clients has one subscription. That is still so.
It happened three times in four minutes, and twice in 30 s under AddressSanitizer. 7b9ce62e fixed it, and has a test.

A connection that gets a checkpoint after every round was never sent a position, so the first two trials, which had a very small `chunk_bytes`, did not test positions. cce5808a changed that.

## Changes to the check

- `order` left any two swapped events of different STOMP connections to `overtaken`, which looks only at IDs. It now does so only if their IDs are swapped too. A new forgery makes such a swap. The former judge misses it.
- A forged gap in a keyed session was sometimes reported as `snapshot`, which gave exit 2. Accepting that rule would have been weaker, so the forgery now removes the session's snapshots.
- The recorded sessions have five filters each, for which the index plans nothing. `--boundaries` adds thousands, with an oracle of its own. Events lie on their bounds, one double away, or within a float's rounding.
  With `<=` made wrong by one double in the oracle, it reported 370 breaches in 10 s.

## The promise check

No run is left out. *Boundaries* is 12,000 or 18,000 such filters, with `threads=4` and `flood_sample_events=50`.

| Commit | Seed | Run | Scenarios | Exit | Why |
|---|---|---|--:|--:|---|
| 05a3fc83 | 932852 | Boundaries, `one-site`, without Python | 4 | 0 | |
| | 225819 | Boundaries, `keys` and `six`, 2 KiB chunks | 3 | 1 | No wrong delivery, but clients waited beyond the limits, and two loads never finished. Up to 19 brokers shared 4 cores, of which `keys` alone takes 3.7 |
| 65bd7db2 | 225819 | The same, `six` alone | 6 | 0 | |
| | 225819 | The same, `keys` alone | 7 | 2 | The keyed forgery. Clean when judged again |
| b266e8d5 | 210239 | Boundaries, `six` | 10 | 1 | `weir bench` rightly refused the options that it was given. Nothing else |
| | 75551 | Boundaries, `six` | 7 | 0 | |
| fdbec9f3 | 309068 | Boundaries, `one-site` | 11 | 0 | |
| 444463e9 | 772949 | Default: `nine` and `shared-hosts` | 54 | 0 | |
| | 641613 | Default: `nine` and `six-in-memory` | 58 | 0 | |
| | 496295 | Default: `nine` and `six` | 51 | 0 | |
| | 878804 | `keys` and `copies-in-two-sites` | 56 | 0 | |
| | 419898 | Boundaries, `six` | 9 | 0 | |
| a0479a47 | 740441 | Default: `nine` and `two-sites` | 44 | 0 | |
| | 286034 | Default: `nine` and `shared-hosts` | 49 | 0 | |
| | 183375 | Default: `nine` and `six` | 44 | 1 | `crash`: the check killed a waiting `weir tenant set` at its limit of 40 s. Nothing else |

The five runs of 444463e9 played every scenario, with 1,398 faults and 4.0 million recorded deliveries. The first four ran side by side, on six cores each.
That the second run of all failed only for want of processors is inferred from the two after it. No earlier commit was tried under that overload.

The three runs of a0479a47 ran side by side, with 879 faults, 2.5 million recorded deliveries and no wrong answer. None played `site_is_lost`, `site_is_isolated`, `disks_really_fill` or `successive_primaries`.
In 183375 a widening began 0.2 s before `both_copies_lost` destroyed two streams. A widening needs every stream's offsets, and the command has no time limit. The scenario recovered eight logs in turn, at 4.5 s each,
and the last was a stream, which came back 0.8 s before the kill. The same command then succeeded in 0.4 s. The run was not repeated and the check is unchanged, so this can recur: its limit counts time for which a stream is lost.
The command's note misleads, too. It said "nothing was done; give it again if it is still wanted", though it sends the order again by itself. That is still so.

## Other trials

Brokers had four threads, and were killed, frozen, restarted and drained throughout.

| Trial | Seeds | Result |
|---|---|---|
| Boundaries, with 18,000 to 90,000 filters, beside a feed of up to 240,000 unwanted events a second that starts and stops | 820391, 56201, 477676 (AddressSanitizer) | 4.9 million matches and 10,000 races of a publish with a change were right. Edges stopped flooding 22 times |
| The same under ThreadSanitizer | 686541, 159392 | No race. The first, with 15,000 filters, never finished: its turns outlasted `heartbeat_timeout`. The second had 6,000 filters and 10 s |
| Four STOMP clients resume 3 to 90 durable subscriptions at once, some with new selectors or a refused frame among them, and with up to 1.6 MB of SENDs before their ACKs | 322480, 119096, 746905 | **The crash.** No hole, no repeat after a clean close, and no receipt after a refusal. Clean since the fix, under AddressSanitizer too |
| 24 Python sessions stop reading, change filters, die and stay away, among 100 others that come and go. Segments are small | 149498 (reviews in slices of two), 561547 (positions), and one whose seed and first lines were lost | Nothing owed was missing |
| A tenant with 3,000 values is deleted and added again, five times, and then etcd is emptied | 894299 | Only its own values went. Those of a revoked tenant, and of tenants with similar names, stayed |
| A replay is refused, and all brokers are killed at once | 894299 | No session was left |

## Fault tests that lost lines since 47954efc

These were judged by reading every removed line that does not stand elsewhere in the tests. Nothing had to be restored.

| Tests | What became of the removed checks |
|---|---|
| `sim/run`: `run`, `plan`, `nemesis`, `workload`, `silent_round` | Moved to a file for each round, or given named random streams. Excuses for removed settings went. Trimming is now checked with `keep` too |
| `sim/check` | Stricter: the excuse for events that were delivered before two flushes went, with its tests |
| Stories: `traps`, `slow_disks`, `lost_disk_keeps_order`, and two of `old_disks` | Went with `flushes_before_delivery` and `acknowledge_before_flush` |
| Stories: `retention`, `running_out`. `retention_test.py`, and the audit's `half_failures` | Went with `when_full`, or now demand that no session is ended |
| `etcd_loss_test.py`, and one story of `etcd_loss` | Went with saved names, tombstones and repeated passes. New cases demand that such sessions are told or wait |
| Stories: `old_disks`, `stale_copies`, `credentials`, `damage`, `identity`, `late_requests`. `web_pages_test.py`, `client_commands_test.py` | Stricter: expected failures now must pass. Guessing that a broker has stopped went, and a blank line is no longer an error |
| Stories: `full_disks` | Follows a changed rule: an event that is sent again is refused like any other |
| Stories: `heavy_tenants` | That large changes are answered after another tenant's became that they were indexed as they came, so none can be saved up |
| The Python client's cases | Follow the rule that closing never confirms the last event |
| `bench/generator/verify` | Moved: a checksum of every byte replaced the decoder |
| The audit's `crowded_edge`, and `test_an_alarm_is_named` | As strict: only their setting up changed |
| All others | Names, settings, new fields of frames, or the shared launcher |
