# A stream keeps replaced values for the sessions that are behind

**Status: stands.** It follows [last-values.md](last-values.md).

**Decision.** A stream's primary keeps 4 MiB of replaced values, however old they are. After a query whose offset is over a second old, it keeps up to 64 MiB for ten minutes.

## The problem

[The promise check](checking-strain-and-expiry.md#what-was-found) found sessions whose changes had no answer for over 40 s on starved brokers, while `snapshot_restarted` came again and again.

A snapshot is read as of the offsets at which its change takes effect. A session that is behind reaches those late, and so does every session of an edge that is late. But a stream kept
replaced values for only two seconds, or 64 KiB. It refused the query, the session was redirected, and its client sent all its changes again. They took a new fence, and the session was
as far behind that as it had been behind the first. So nothing was gained by a pass, and each cost a reopening, a replay and the compiling of every queued change.

The notice has three causes, so a trial build logged which it was. The first run, of the whole shape `keys` with seed 6611, was misleading: nearly all its restarts were for links that the check had broken.
The second played only `starved_broker`, `everything_restarts` and `overload`. It logged 76 queries that were given up, a few of them for replays. Of those, 75 were too old, and 73 were of sessions that were behind. One pass took up to 28 s.

Reading the code showed a second fault. If the edge had no link to a primary when the change opened, it asked that stream only once the client had room for rows. The values were forgotten meanwhile.

## Options

| Option | Why not, or why |
|---|---|
| Keep a minute of history everywhere | Both holders of every busy stream would always have 64 MiB of it, though hardly any reader needs that |
| Have the streams choose the change's offsets | The session would have to stop at exactly those, and a live round cannot |
| Rebuild the old values from the log, which has each event's replaced value | It has no limit, and so is the only whole cure. But it needs a table of keys for each late reader, and reads the backlog a second time. It was not built |
| Have a fence say that a snapshot will follow | It spares the first restart at any rate of events. But it changes the protocol, through the relays, and every process that resumes with a snapshot would lengthen the history. It was not built |
| **Lengthen the history once a query has been late** | Chosen. A change that is sent again takes effect beyond a new fence, and so beyond the moment of its refusal. It therefore starts again only once. Alone, that still doubles a wait of 28 s |
| **Always keep 4 MiB, at the primary only** | Chosen as well. A stream that replaces less than that while a session is behind causes no restart at all |

No message changes. When a stream forgets is its own affair, and `snapshot.pml` already lets it forget at any time, so the model stands as it is. A snapshot is still either exact or refused.

A value is found by going back through its key's later values. That was free of charge, since it was a few steps. It can now be several hundred thousand, so each step counts against the turn's budget.

The simulator keeps the old 64 KiB (`value_history_bytes`), so that its seeds and stories still meet the refusal.

## Figures

In the stories `LateSnapshots.*`, a session stays about five seconds behind, and sends 100 changes with snapshots. The feed goes on for 40 s.

| Build | A slow reader | A late edge |
|---|---|---|
| Before | 4 restarts, and no answer | 5 restarts, and no answer |
| With the longer history after a late query | 1 restart, and all are answered | 1 restart, and all are answered |
| With the 4 MiB too | No restart | Not run |

The promise check played those three scenarios with seed 6611, once for each build. It had three cores, which it shared with compilers and the simulator, at a load of 150 to 660 on 32 cores. So its times say little.

| Build | Restarts | Outcome |
|---|---|---|
| Before | 72 in 165 s | Every promise held. The answers after the restart took 33 s of their 40 |
| After | 3 in 496 s | The answers after two restarts took 0.5 s and 15 s. It then broke `recovery` and `bench`, since a second wave of overload never drained. Nothing was lost or wrong |

Two runs of the whole shape followed, on the same crowded cores, with the fix and without the Python and Java clients. Their restarts all came during scenarios that break primaries or links.

| Seed | Restarts | Outcome |
|---|---|---|
| 9191, for 330 s | 19 | Every `recovery` held, the slowest in 36.5 s. It broke `quarantine`: one fatal filter brought down two brokers, and clients had no answer for 25 s. That build still had relays run patterns |
| 90433, for 120 s | 25 | Every wait ended within 13 s. The judge was interrupted, so the run has no verdict |

## What it costs, and what is left

The primary of a stream with keys holds up to 4 MiB more, and up to 64 MiB for ten minutes after a late query. A broker's streams share an eighth of `memory_limit` for that, on top of the limit.
A deleted key stays in its table for as long as the history has it, so the record of a deleted name that had keys is collected later.

A session that is further behind than that still starts again until it has come closer (`LateSnapshots.StillStartAgain...`). At 100,000 replaced values of 200 bytes a second in one stream, 64 MiB is under three seconds, so the
busiest streams gain little. A new primary has only a backup's history, so a failover can cost one more restart.

A conflating session that reads ahead again and again (seed 84005405 of `seeds-that-stall`) has another cause. That run restarts no snapshot.
