# Limits that no fix can remove

**Status: partly replaced.** Rule 2 does not hold for files that are copied back, which [a seal](seals.md) now shows. It stands for a rollback of blocks.
 [The promises](../docs/promises.md#the-fault-model) state three rules in place of ten known issues. This entry argues that each is a limit of two copies in one
site, or of STOMP, and not a bug. Rules 4 and 5 were added later, for two known issues about tenants.

## The problem

Version 0.1.0 listed dozens of ways to lose an event or get a wrong answer, and did not say which could be mended. Several had been narrowed two or three times, each time with
a new mechanism and a smaller remainder. So each was put to one test: **are there two runs that need different outcomes, and that look the same to everything that survives?** If
so, no program can get both right, and all that is left is to choose which run to serve and to say so. Ten issues met that test. The arguments are by hand, and not checked by a model.

## 1. What is lost from both copies is gone, and everybody who may have needed it is told

That the bytes are gone needs no argument. The harder half is why clients that lost nothing are told too.

Take a lost entry of a stream. In one run it held an event that session A's filter accepts, and in another one that it rejects. All that survives is the same in both. A must be told
in the first, so it is told in the second. The same goes for publishers, if the entry is newer than the snapshot: it may have recorded any open publisher's progress, refusal or
displacement. In a session group it may have been any session's acknowledged change, and going on would deliver under the wrong filter.

A flipped bit is a lost copy from the moment that it flips. A disk with a bad sector that nobody has read behaves just like a good one, so status must say the same of both. Reading
faster shortens that time and cannot end it, since the bit may flip just after the read.

| Option | Why it is no fix |
|---|---|
| Keep a list of whom each entry concerned | On the same disks it is lost with the entry. Elsewhere it is a third copy, on the path of every event |
| Tell only those who are proved to have lost something | That is a silent gap for the others |
| A third copy, or copies in two sites | It makes the loss rarer, and `copies=two-sites` does so. The rule then holds for the loss of all those copies |

Nor can the content be given back. In one run an absent session's lost change narrowed its filter, and in another there was none. Only its application knows, so it
[gives the filters again](filters-at-a-gap.md). The same holds for a takeover of a publisher's name in a lost entry, and for the owner of a value, which format 5 never wrote down.

What could be mended was the cost of being told: a session now [keeps its filters and the later events](accepting-a-gap.md), and a recovery
[keeps sessions, names and last values](histories.md). A kept value [may be out of date](bugs/incomplete-snapshot-has-outdated-values.md), so snapshots then say that they are incomplete.

## 2. If every record of a write is destroyed, its loss cannot be reported

In one run a write is acknowledged, and then every disk goes back to a backup from before it, and every process that knew of it stops. In another, the power fails just when that
backup was taken, and the write is never made. Both leave the same bytes. The second is an ordinary power cut, after which Weir must go on unaided. So it goes on after the first too.

The last entry of a log is the same case in small. If it is erased on both disks before any later record has said that it was saved, it looks like a write that the power cut tore.
That holds only for bytes that a tear can leave. Other damage that passes for a tear is an open bug.

| Option | Why it is no fix |
|---|---|
| Wait for an operator whenever both holders restart | Every power cut becomes an outage, and the operator knows no more than the disks do |
| Record each acknowledgement in etcd first | That is a third copy on the path of every event, and etcd can be restored too |
| Compare the time of day with the disk's last write | A long outage looks the same as an old backup |

What could be mended was the number of records that must be destroyed. [Saved marks](saved-marks.md) put one outside the log every five seconds, IDs no longer depend on what a
restore rewinds, and a client can say that it [expects its session to exist](names-and-listing.md). Two other brokers now keep the marks too, and a running
client's [receipt or position](histories.md) is a record as well. The argument excuses no case in which a record survives, such as
[a mark that was ignored](bugs/kept-marks-are-ignored-so-a-group-silently-loses-a-filter.md).

## 3. STOMP promises only what it acknowledges

With `ack:auto`, a client that has read a message and one whose machine took it and then discarded it send the same bytes. Sending it again repeats it for the first, and not doing so
loses it for the second.

A SEND without a RECEIPT is known only to the gateway that read it. Suppose that the client connects to another broker and sends again. If the first gateway is paused, order needs a
wait for it. If it is dead, that wait never ends. The two look the same for any length of time, so keeping such a SEND would let one crash stop that client for good.

When a connection breaks, the last ACKs may or may not have arrived, and STOMP has no frame with which the next connection could say how far the client got. A plain subscription
has no name under which to be resumed. Headers of our own could carry all that, but a client that sends them is no longer a stock client, and Weir has native ones.

## 4. Busy tenants stretch each other's time limits

A session's clock stops while it waits for other tenants, so six tenants that keep a broker loading filters hold the streams six times as long as one would. A broker sees the same from six honest tenants as from six that
collude. Counting the wait would expire the honest ones for a delay that the cluster caused, which breaks the promise that a session expires only by its own fault.

## 5. A filter that triggers a bug is found only by running it

The bug is unknown, or it would have been fixed, so no check before the run can find the filter. One crash blames a session, and a second its tenant. Paying less would take a process for each tenant.

## Where each issue went

| Issue | Rule | Shown by |
|---|---|---|
| A lost site takes both copies | 1 | `SharedHosts.ALogStillHasNoCopyOutsideItsSite` |
| [A flipped bit is found only when it is read](bugs/status-trusts-a-ruined-copy.md) | 1 | `DamagedDisk.StatusLearnsOfAFlippedBitOnlyWhenItIsNextRead` |
| [A lost entry ends a stream's open publishers](bugs/recover-gives-up-intact-events.md) | 1 | `OpenPublishers.AreStillAllTold...`, [now narrower](bugs/recovery-ends-publishers-that-lost-nothing.md) |
| A lost entry stops all of a group's sessions | 1 | `NewerThanTheSnapshot.ASessionGroup...` |
| [Events are given up if every record of an epoch's end is lost](bugs/recover-takes-an-abandoned-branch.md), since nothing tells them from an abandoned branch | 1 | |
| [Damage on both copies passes for a torn write](bugs/last-entry-taken-for-a-torn-write.md) | 2 | `TheLastEntry.PassesForATornWrite...` |
| A restore leaves no evidence anywhere, and until a client reveals it a sequence number can be published again | 2 | `RestoreFaults.ANumberIsStill...` |
| [A SEND without a receipt is overtaken](bugs/stomp-earlier-sends-are-overtaken.md) | 3 | `StreamWriterTest.ALowerRankWhoseOpenIsHeldUp...` |
| `ack:auto` loses what is never read | 3 | `Stomp.WithoutAcksAMessageIs...` |
| A broken STOMP connection ends plain subscriptions, and may repeat messages | 3 | |
| Busy tenants stretch each other's time limits | 4 | `RetentionTest.BusyTenantsStill...` |
| A filter that brings out a crash costs two brokers for each tenant | 5 | `test_a_second_session_with_the_same_filter...` |

## A second look

Each argument was checked again by hand, with two waits that had been put down to the same test.

| Limit | Verdict |
|---|---|
| What both copies lose is gone, and some who lost nothing are told | It holds. It had been applied too narrowly: a lost entry may have been a takeover, so [running sessions](bugs/fenced-subscriber-comes-back-after-a-noticed-restore-and-hides-a-lost-filter.md) must be told too |
| Status exits 0 until a flipped bit is read | It holds. Only the length of that time is a choice |
| A lost entry ends a stream's open publishers | It holds, and [after a restore too](bugs/fenced-publisher-comes-back-after-a-noticed-restore.md) |
| Intact events are given up if every record of an epoch's end is lost | It holds. If they were on an abandoned branch, their publisher may have sent them again and been refused, so they must not be delivered. Sessions are told |
| Damage to the last entry on both disks passes for a torn write | It holds only where a sector of the record reads as blank. It never covered reused files, which are [now erased](bugs/last-entry-taken-for-a-torn-write.md), nor a ruined header, which is an open bug |
| A restore loses writes in silence | It holds while no record is left, and until the client that has one returns. It did not cover [a quiet subscriber](bugs/quiet-subscriber-has-no-evidence-of-its-last-events.md), which could have been given one |
| A SEND without a RECEIPT is dropped, or doubled if resent | It holds. A resent frame has the same bytes as a second event of the same content |
| `ack:auto` loses what is never read, and plain subscriptions end | It holds |
| One of two hosts waits. So does a restarted holder whose partner is gone, and its logs while etcd is down | It holds. A dead host looks like one that is cut off. A disk may be old, so a restarted holder cannot show that it, or its partner, never went on with a third broker. Only etcd can |
| Changes and new processes wait for a stream that is out of reach | It holds for a modification or removal, which is owed that stream's earlier events first, and after a failover. It did not for [a handover](bugs/planned-move-during-a-site-outage-locks-sessions-out.md). Nor does it for a session's first subscription without a snapshot, which is owed nothing earlier and could start from the edge's last offset. That wait is a choice |
