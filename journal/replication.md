# Replicating a log on two brokers

**Status: stands.** Each log has a primary and a backup, an offset includes its epoch so that no log is ever truncated, and a
new backup is brought up to date before etcd records it. Deliveries have since come to
[wait for one flush](delivery-and-the-disk.md).

## The problem

Two copies cannot outvote each other, so etcd says who holds a log. The hard part is everything around that: a disk that
comes back old, a new backup that must be useful before it has the history, a power cut that takes events which had already
been delivered, and a cut-off broker that thinks everyone else is dead. The options below were weighed by working
through interleavings, not by timing; the timed trade-offs are in `flush-policy.md` and `failure-detection.md`.

## Positions

| Option | Consequence |
|---|---|
| Deliver only after both flushes | Positions are never reused, but every delivery waits for a disk (p99 5 to 7 ms when 80 brokers share one) |
| (epoch, offset) cursors that rewind to where the epoch ended (the starting design) | Every holder of a cursor needs the table of epoch ends, and must notice when to use it |
| **One number with the epoch in its high bits** | A lost tail is simply skipped. Cursors compare with `<` and never rewind |

The third costs nothing, and made a second simplification possible.

## No truncation

The first plan had a returning broker truncate to its last saved mark before following. That is the shape of Kafka's
KIP-101: between the truncation and the catch-up, acknowledged entries exist on one disk. The second plan shipped a table
of epochs to find the fork exactly. Neither is needed. A position names one entry for ever and each entry names its
predecessor, so history is whatever can be reached backward from a true head. A stale branch is never deleted, just not
reached, and an old run that the new head descends from is joined on without being copied (`Chain`). The same fact lets a
hole be filled from any holder, however stale, and lets damage on disk be treated as one more hole.

## Recruit first, then swap

The obvious order is to swap the placement and then fill the new backup. It has two faults:

- A broker that can reach etcd but no peer deposes a healthy primary and then cannot commit.
- If a primary wrongly gives up its backup and then dies, one broker has failed and nobody may lead.

So a proposer first gets a recruit into step, and only then swaps. Being unable to recruit is what stops a cut-off broker;
no rule about it is needed. While the swap's outcome is unknown, commits wait for both the old backup and the recruit. The
old holder is named in the placement and keeps its copy until released, so the recruit can complete itself from it.

Wrong guesses on the way:

- "A snapshot at the head is enough for a new backup to acknowledge." It would then vouch for entries between the old
  backup's end and the head that only the primary had. The recruit must hold the unsaved tail too.
- "Pause appends for a planned move." With etcd down the outcome stays unknown and the pause never ends. Joint commit
  replaced it; only a handover of the lead still pauses, and it first checks that etcd is answering.

- "The same backup, back in a new process, needs no new epoch." That lost acknowledged work in simulation, at seed 57,201
  (`bugs-found-by-simulation.md`).

## A proposal that stays undecided

While a swap's outcome is unknown, commits wait for the recruit. If that pairing broke while etcd was down, nothing
committed (seed 35791). The primary now invites the same *process* again. That is safe because a process that had acted on
the proposal would know the later placement, and decline.

- **Reusing the ticket** was the first idea. A late `Part` from the old pairing would end the new one, and the next
  invitation would draw another, for ever. So a pairing has a fresh ticket, and a *title* by which the placement knows it.
- **A recruit kept one ticket**, and forgot it at the next invitation. Reading that code showed a hole that no seed had:
  the primary proposes and dies, the old backup recruits the same broker, the swap lands, and nobody is trusted. One crash
  then needed an operator (`Move.NeedsNoOperator...`). A recruit now keeps a title for each source.
- That is sound only if a broker in step with *either* holder has every committed entry. The backup can set the recruit
  back, behind what it had reported to the primary. So a primary that pairs with its backup anew also starts again with
  its recruit, and never counts one that has gone.

The simulator now has a round for this. Without the second invitation, 21 of its first 588 seeds fail.

## Full disks

Heartbeats say how much each disk has beyond its reserve, and a planned move treats a full holder like a draining one.

| Danger | Answer |
|---|---|
| The log leaves, the disk has room again, and the log comes back to fill it | A newcomer needs twice the log's size to spare, and no shortage for `settle` |
| Every disk fills at once, as when a session is absent | Nothing moves for room unless two brokers have it |
| Several logs choose the same broker | A recruit that becomes full is dismissed |
| Looking for room links every broker to every other | The search gives up after six full ones |

The wait for `settle` first applied to present holders too. When all disks got room together, each primary's own wait ended
a heartbeat after its peers', and it gave its log away for nothing.

Events that are sent again may have been delivered, so refusing them would be a lie, and taking them all let each publisher
put a million into the reserve. A third answer, none, is always true. Past `unsaved_bytes` they are dropped unanswered,
and their publisher is told to open again when there is room.

## After a restart

A restarted process is trusted for nothing. If its partner stayed up, the partner decides. If both restarted, each offers
its copy and the complete one that goes further leads: whatever was acknowledged reached both disks, and one may be bad.
If only one comes back, it waits, because it cannot tell its disk from an old one; `weir recover` is the operator's way to
say that it can be believed. The first placement vouches for a first entry, so two empty disks never pass for a new log.

A backup takes over only when its whole copy is on disk. Waiting for the head alone (seed 11078) was not enough, since
older entries are written after it. If they had come from the former holder, whom the new placement no longer names, a power cut
left acknowledged events where nobody would look for them (`Move.IsNotMadeByABackupWhoseOlderEntries...`).

Three ways for a restarted backup to rejoin without etcd were weighed, and none built:

| Way | Why not |
|---|---|
| It writes to disk before it proposes a takeover, and rejoins if it finds no such note | An old or emptied disk has no note either, and that is one failure, which must be survived |
| The primary reasons that it died too soon to have proposed anything | That is a promise resting on a clock |
| The primary asks every other broker whether the dead process recruited it | Sound, if all answer and none has restarted. It is a second agreement protocol, unanimous among up to 1,000 brokers, and the backup would also need a roster and the firms' credentials without etcd |

## The rules as built

These are the exact rules and thresholds at version 0.1.0.

When one holder fails, the other first sends a snapshot and the unsaved entries to a third broker, the **learner**. Only when the
learner has flushed those does it name the new pair in etcd, with a compare-and-swap. A broker that is cut off from the others can
therefore not depose anybody, and both named disks always reach as far as the last acknowledgement. The new backup fetches the older
entries in the background, and may itself take over only once it has them all. It asks its partner and the former holder for them, and
failing those every other broker ([`core/log/replication/backfill.h`](../src/core/log/replication/backfill.h)). Fetching gives way to new entries, but never stops for them.
A backup that has no room for the older entries, and loses its primary, finds an *heir* instead. That is a learner which fetches them all, and which
the backup then names as the primary.

A learner that keeps declining, or makes no progress, is passed over for another
([`core/log/replication/learner_watch.h`](../src/core/log/replication/learner_watch.h)). One whose link cannot carry the log's traffic holds the writers back if the
log has to move. If it need not, the move is tried again later. A backup that is linked but keeps declining is replaced like one that is out of reach.

**A broker that dies or restarts while etcd is down stalls its logs**, even those of which it was only the backup, until etcd is
back (`Move.WaitsForEtcd...`). An edge's other session groups pause for up to four seconds (`EdgeWithTwoGroups.*`).
If one of the logs is a stream, changes of filter and sessions that open then wait in the whole
cluster, as they do while a site is down (see below). The primary cannot safely take the restarted broker back. The dead process may
have taken over just before it died, or have left a compare-and-swap of the placement on its way to etcd that will land later, and in
both cases what the pair went on to acknowledge would be missing from the log's true holders. The primary sees the same either way: a
closed link, then a new process. The new process cannot say, since its disk may be an old one. Only a compare-and-swap by the primary
itself rules both out (`Trap.ARestartedBackup...`, `Trap.ATakeoverMayTakeEffect...`). The same goes for a broker to which a log is just
moving. A broken link or a pause needs no etcd, unless etcd went just as the backup had proposed to take over.
