# Not replaying what a client has had

**Status: stands.** It follows [third-copy.md](third-copy.md).

**Decision.** After a round, at most every 12 ms, an edge sends each busy connection its offsets in an encrypted token. A process that resumes a session brings the last token, and its replay starts there.

## The problem

After a kill at full load the replay ran from 95 ms until 213 or 256. Logged offsets are up to 130 ms old, so over half of what it read had been delivered already, and that part came first.
The loop was busy for 117 of those 163 ms, and the workers for a quarter. By estimate, matching off the loop would have saved half, and reading less saves on every part.

| Option | Verdict |
|---|---|
| Checkpoints every 25 ms | Not built. Each is a note for every session in three copies of the log |
| One note for a group, with a bitmap of the sessions that have confirmed | Not built. It would still be 50 ms old, and one slow client holds it back |
| Infer offsets from the last events that a session got | Not built. A session with few events proves little, and the replay starts from the lowest |
| **A position that the client keeps** | Built. Nothing is stored, and a client without one is replayed as before |

## What it must not do

- A position says what was received, and not what was handled. A checkpoint is left out if nothing was delivered since the last, so a connection that skips events counts as having had some.
- It does not hold for a session that is holding events, is behind, or has leaves or conflation. The frame lists those, and the client keeps their earlier token. `change.pml` breaks without that, and so did 3 of 143 seeds.
- Offsets would show a tenant how much others publish, and a forged one would enter a shared replay. So the token is made with AES-SIV.

## What it gained

On a shared machine, the replay after a drain took 150 and 190 ms before, and 45 to 50 after, or 110 in one run. The sessions take another 45 to 65 ms to reach their new edge: 20 to 45 to be redirected
and to connect, and 15 for their opening to be saved.

## Where failures stand

Nothing was wrong in any run. Each figure is one run, on a shared machine unless it says otherwise.

| | Result | Must | Aim |
|---|---|---|---|
| The busiest of 9 killed: longest delay | 156, 186, 190 and **280** ms (quiet), 292 (in a run whose bursts alone reached 286) | 250 | 100 |
| The same: longest change | 1.9 s | | |
| Two of 9 drained and restarted at full load | 170 ms, **missed** | 100 | 25 |
| 30,000 TLS clients: until their 2 million filters are acknowledged | 11.7 s | 30 | 10 |
| A site cut off for 20 s at half load: until level | 4 s | 15 | 5 |
| 1,000 brokers: start | 16 to 20 s | 30 | 15 |
| 1,000 brokers: p99 | 102 and 131 ms (quiet), **missed** | 50 | 25 |
| 1,000 brokers: cores while idle | 4.6 | 5 | 2 |
| 1,000 brokers: a stream's primary killed | 169 ms | 2,000 | 500 |

## What is left

- Clients could be told to connect to the next edge before a planned handover.
- Changes still wait while their sessions' filters are loaded, 600 between two rounds.
