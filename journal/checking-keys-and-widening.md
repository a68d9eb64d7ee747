# Checking keys, replay, widening and the third copy on real processes

**Status: record.** A model that wrote none of the code tried to break snapshots, leaves, conflation, replay, widening in place, the third copy, the deferred backup index,
open change batches and shapes by reference. It found one wrong answer and one deadlock. Each has a fix, and a test that failed before it. The first fix left a rare silent gap, which needed another.

All runs shared a machine with compilers, at a load average of 60 to 120, so they say nothing about speed. Every cluster was secure.

## How keys are judged

A client cannot see the offset at which its change took effect. So [the judge](../tests/promises/keyed_judge.py) keeps, for each publisher, the set of points at which the session may be.
An acknowledgement must lie after all that was acknowledged before the change was sent, and a snapshot must be the table at one of those points. A breach is an empty set.
Comparing only the final tables would have been simpler, but a later event of the same key hides a lost or repeated line from that.

Keyed clients are ended only once they have all their answers. So the record does not show what happens to a snapshot that was asked for and never answered.

## The promise check

No run is left out. *Keyed* is `--shapes keys copies-in-two-sites`. *Warm* is the default shapes with `threads=4`, `third_copy_bytes=0` and `warm_backup_bytes=0`.

| Commit | Seed | Run | Scenarios | Python | Exit | Why |
|---|---|---|--:|---|--:|---|
| f8dd89cb | 310737 | Warm, before the check knew of widening | 47 | No | 0 | |
| | 342113 | `keys` | 4 | No | 1 | The check's mistake: a publisher's tenant had no right to publish |
| | 820795 | Keyed | 8 | Yes | 1 | The judge's first mistake. Clean when judged again |
| | 455483 | Keyed | 42 | Yes | 1 | **Fault 1**, twice in 94 widenings. Also both of the judge's mistakes |
| 86c62bba | 458302 | Keyed, from here on with bursts | 11 | Yes | 1 | **Fault 2**, in three sessions. Also the judge's second mistake |
| c41f163b | 43000 | Keyed | 33 | No | None | Its judge took quadratic time, and was stopped. The faster judge found the record clean |
| 2f371b94 | 455483 | `keys` | 16 | Yes | 1 | **The exception in the fix of fault 1**, once in 45 widenings |
| | 606057 | Warm | 34 | Yes | 0 | |
| 4e1ff79c | 44499 | Keyed | 21 | Yes | 1 | The judge's third mistake. Clean when judged again |
| 7403c40c | 474114 | Warm, `nine` and `keys` | 23 | Yes | 1 | **That exception again**, once in 52 widenings. Also the judge's third mistake |
| 3aecf331 | 455483 | `keys` | 18 | Yes | 0 | |
| | 474114 | Warm, `nine` and `keys` | 22 | Yes | 2 | No breach, but a forgery was not caught by its rule |
| | 689836 | `one-site`, only failovers and restarts | 20 | Yes | 0 | |

The judge's first mistake was to demand of a conflating session an event that deletes a key which was in no subscription, although a later event had replaced it. Its second was not to allow for the
early sending that the manual describes, which comes after 64 KiB where the seed shrinks `client_backlog_bytes`. Its third was to count only a line's text towards that, and not its overhead in memory.
In those two runs a forged empty snapshot was also caught under `keyed_event`, which is now accepted.

The last exit 2 shows a gap that is still there. `order` passes over two swapped events of different STOMP connections, and leaves them to `overtaken`, which looks only at IDs.

## Other trials

| Trial | Result |
|---|---|
| 60,000 keys and 103,000 events. Eight snapshots, during which the edge or a stream's primary is killed or frozen, all brokers are killed, or the reader is frozen for 6 s (seed 527134) | Each was the table at one point, followed by exactly the later events and leaves. Those that conflated ended up right |
| Java with `-Xcheck:jni`: 60,000 keyed events through eight faults, ten sessions with snapshots and leaves, half of them conflating, and a replay (seed 28818) | Every table was right, and the replay whole |
| `weir bench --scale 0.01` on `listings`, `random`, `telemetry` and `adverts`, while a group's primary and then its backup fail, 29 times (seed 618869) | Nothing wrong |
| Keys of every type, `1` and `1.0`, zero bytes, long and missing keys, 61 KB events, a full table, bad intervals and starts, 256 and 257 filters, and the like over STOMP | Right, or refused clearly |
| A replay across trimming or `weir recover --empty`, and a snapshot after the latter | `data_lost`, and `incomplete` |

## What was found

1. **A widening took effect at two points,** so a session's next process got events for the first time after later ones. See [administration.md](administration.md). The fix added an exception to the manual, for a session whose broker
   fails meanwhile. The judge does not allow it, and it did happen: three sessions never got events that were sent 14 and 66 ms after the command had exited 0.
   Since 3aecf331 the command waits for every session group, and the exception has gone. The 145 widenings since were clean, though at about one gap in a hundred that is weak evidence.
2. **The Python client could hang for good.** Its reader and its thread took two locks in opposite orders once 256 KiB were waiting. The code was old, but snapshots arrive in just such lumps.
3. A snapshot shows values that were published before a widening, and a standing subscription is not sent them. The manual now says so.
4. A start that is wholly kept is refused if some stream has a later event and no earlier one, and has ever been trimmed. That happens after `keep` is turned on, and after `weir recover --empty`.
5. A deleted tenant's last values stay in snapshots and in `last_value_bytes`, and nobody can delete them.
6. A refused start leaves an empty session, which `--resume` opens without a word. A STOMP client that repeats `from` when it reconnects is refused. A full table refuses larger values too. The manual now says these.

## Widenings during failures

[`tests/promises/widenings`](../tests/promises/widenings) does nothing but widen while brokers fail. It has four brokers in one or two sites, two publishers and eight sessions, of which one is away.
To learn whether it can see fault 1, it also ran against a build whose command does not wait for the session groups.

| Fault at each widening | Build | Widenings | Runs in which sessions missed events |
|---|---|--:|--:|
| One broker is killed or frozen for 0.3 to 2 s | 8d5110e4 | 600 | 0 of 12 |
| | Without the wait | 300 | 0 of 6 |
| One to three are, and half of the time come back at once | Without the wait (seeds 1 to 11) | 330 | **5 of 11** |
| | 68eafd24 (seeds 1 to 14) and 1e0e1b65 (15 to 30) | 900 | 0 of 30 |

The first kind of fault was a wrong guess, and proves nothing, since the broken build passed too. The script now has the second. At the broken build's rate, about 14 of the 30 runs would have failed.

## Changed tests

These were judged by reading.

| Test | Verdict |
|---|---|
| `transcript_checker_test.cpp` | As strict. Its test of altered bytes moved to `Stamp`, which now flips every bit, the payload's too |
| `EventTable.AgreesWithALinearScan` | As strict: the same filters, rows and assertions, now on three threads |
| Three in `dispatcher_test.cpp` | As strict: no assertion or size changed. One of the 20,000 filters that "just miss" now matches, which costs far too little to pass them |
| `tests/sim/check` and `tests/sim/run` | As strict for the earlier workloads. Each new excuse needs keys, conflation, replay, a sequence number or a stream that the test destroyed. With `keep`, no seed checks trimming |
| `AHeavyTenantOnThreads` | Stricter: the bystander may no longer fall behind even once. The second burst now begins when the tenant falls behind alone |
