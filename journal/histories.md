# A position belongs to one history

**Partly replaced.** A break now reaches the other logs as a [timeline](timelines.md), which `timeline.pml` checks in place of `notice.pml`.

## The problem

A restore takes back everything that the cluster stores, so epochs, offsets and counts of starts were all used again. A running subscriber's position then pointed into
the new history, and it skipped events in silence. What a returning client knew of the loss was told to that client alone. Each earlier fix had added one more witness,
and each reader consulted another one.

## The rules

1. Every start of a log from its disks has an id that is never used again. Whatever a client keeps names that start.
2. The log's state lists its starts, and marks those before which something is missing. Sessions, snapshots, replays and sequence numbers are judged by that list.
3. A recovery keeps all the state that is intact.
4. An order is no proof that a machine has stopped.

`tests/model/history.pml` checks the first two for a stream in 42,024 states, and shows four ways to get them wrong. `notice.pml` checks how a break reaches the other logs. The other two rules are left to the
simulator's `restore_test.cpp`.

## Naming a history

| Option | Outcome |
|---|---|
| Epochs from the time of day | They have 24 bits, and a jump of a thousand already means a recovery |
| A count of starts | It goes back with the disks (`COUNT_THE_STARTS`). It is what sessions had |
| The time at which a token was made, compared with that of each start | An edge whose clock is slow would prove losses that never were |
| **The time of day at the start, above the last id, with random low bits** | Chosen. Equality needs no clock. A wrong clock can only put a break at the wrong start |

The id is in the first entry of its epoch. In a second entry it could be lost after a reader had been given the first, and that reader would then prove a false break.

## Evidence

A client's own count of answers would do for its own name, but a tenant could use it to stop everybody's sessions. So answers come with a receipt, encrypted as positions are.
It was first a field of Answered. That hung two tests, whose hand-written clients compare that frame's bytes, so it is a frame of its own, for clients that ask.
A standby is given its holder's receipt, since the stream's latest would show it when others publish.

Three things were first got wrong, and found by an independent test. A session's Opened had no receipt. A position was read only if the Open succeeded. And a process of the
lost history ended a session that had been made after the restore, with its filters; now a session that has been opened since is at most stopped.

## A break that is found late

| Option | Outcome |
|---|---|
| A gap at the break only | Sessions that had passed it are never told (`TELL_ONLY_AT_BREAK`) |
| A gap where it is recorded only | An absent session gets later events before it is told |
| Both, for everybody | Sessions are told twice, and new ones are told too (`TELL_ALL_AT_RECORD`) |
| **Both, and each session stores since when it has read each stream** | Chosen |

## Snapshots of different ages

A later snapshot may know a placement or a mark beyond every copy. The log goes on by itself only if etcd has gone back without being emptied, the copy has all that this etcd knew to be saved,
and every broker answers with nothing better. At first the copy also had to have its whole history. But the newest is often what a restart finds of a discarded one, so it now fetches the rest, as in any recovery.

Such a group's sessions may have old filters. Refusing them at once would withhold what the backup was restored for, so they are told [at the first event that is newer than the group's copy](bugs/restored-session-gets-events-under-old-filters.md).

## Giving up a site

Delivering a returning site's events would put them behind later ones of the same publishers. So a stream needs [a lease](site-lease.md), and a recovery waits for that to run out.

## What it costs

- One AES-SIV of 16 bytes for each log entry that is answered, and a frame of about 40 bytes with each batch of answers. It has not been measured.
- Positions are twice as large, and [one comes with each checkpoint](bugs/quiet-subscriber-has-no-evidence-of-its-last-events.md). An edge that has not yet heard from a stream does not use that stream's position.
- A site that is cut off from etcd and all other sites stops acknowledging within 40 s, until it reaches etcd again.
- A start from disks waits up to `heartbeat_timeout` for a keeper of marks that is down. Each busy log adds a small record to two other journals every five seconds.
- Folder format 6 and peer protocol 4, so no rolling upgrade from 0.2.0.

## What remains

- A restore of snapshots between which etcd was emptied may need `weir recover`. [Its cause is known](bugs/snapshots-around-an-emptied-etcd-leave-logs-waiting.md).
- Clients of earlier releases have no receipts, so [a tenant's](bugs/released-feed-is-told-of-a-restore-but-absent-sessions-are-not.md) shows a loss only for its own name, or by a position.
