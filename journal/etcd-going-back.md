# When etcd goes back in time

**Status: stands.** Brokers detect that etcd has lost confirmed writes, stop using it, and rebuild its contents from what
they know.

**Problem.** The first design assumed that etcd keeps what it has confirmed. An outside check showed three ordinary ways in which
it does not: a restore from backup, emptied disks, and one member with an old disk voting together with one that was merely
behind. A name whose record was lost was then taken for a new name. Its publisher's IDs began again at 1, so subscribers dropped
100 of 200 acknowledged events as repeats, and a session opened with no filters. Lost placements made the next failover stall
for ever. Nobody was told.

The simulator had never drawn this. With the fault added to the old code (`experiments/etcd-goes-back-before-the-fix.patch`), 37
of the 39 seeds that reached it failed: 27 never recovered, and 10 gave a client a wrong answer.

There are three questions: how to notice a loss, how to keep a broker that has not noticed from acting, and how to repair it.

## Noticing

| Option | Verdict |
|---|---|
| Compare etcd's revision with the highest that the broker has seen | Built, and lost (`experiments/etcd-plain-revision.patch`). A broker that has not noticed goes on writing, etcd's revision passes the old one, and the evidence is gone. The story `EtcdLoss.IsNoticedAlthoughAnUnawareBroker...` loses an event this way |
| Read the key at the remembered revision | Not built. Compaction removes old revisions, and one future revision fails a whole batch |
| One key for each writer, and the condition "that writer's key is at least this new" | **Kept.** Only the writer itself can raise its key, and it does not while its own last write is missing. It adds two puts to each transaction that writes, and one comparison and one read to every transaction |

*Wrong guess:* that random seeds would tell the first and third apart. The plain revision passed 20,000 of them. The unaware
broker has to write more than was lost before any other broker looks, and only a scripted story arranged that.

Evidence is one pair of numbers. A broker sends it on a link ahead of the next frame whenever it has changed, so it costs no
packet of its own, and a backup always knows of the write behind anything that it is sent. It goes into the journal at once for
the same reason: a flush that saves a name has saved the evidence for it.

## Keeping an unaware broker from acting

A broker that was paused, cut off or stopped cannot tell a restored etcd from one that nothing has happened to. Somebody else has
to know, so every answer here is a kind of quorum. The second and fourth rows were not built.

| Option | Verdict |
|---|---|
| Rely on the evidence spreading | 7 of 10,000 seeds fail, one with two primaries in one epoch. It remains as `weir_sim --plant use_etcd_without_polling` |
| Keep names in the brokers' own logs, not in etcd | It does nothing for placements, and a name could not be looked up while the site of its log was down |
| Have a fixed majority of brokers confirm every write and read | This alone is exact. But every failover would wait for two more round trips between sites, and would depend on a few chosen brokers for ever, all for a rare event |
| Record the Raft term in etcd, and check once for the whole cluster when it changes | `etcdctl snapshot restore` starts the terms again, and a young cluster is in term 2 both before and after |
| Poll other brokers, but only after contact with etcd was interrupted | **Kept.** etcd cannot go back without an election and a restarted member, and a client sees a failed request, another member or a new term. While contact is unbroken it costs nothing |

The rest of this section is how the poll began. [Witnesses](#witnesses) have since replaced its sample and its exceptions.

The poll asked a sample of ten, because 800 brokers cannot all dial each other after every election. Requests are still sent
during the poll and only their answers wait, so the two overlap.

A strict majority would have broken an existing promise. Brokers may die one after another and never be retired, and once most
were dead, one restart of etcd would have stopped all failover. So after `settle` exactly half would do, or a holder of every stream. Streams move to
living brokers, so this followed the living.

*Wrong guess:* that this was enough, because evidence spreads within a heartbeat and etcd takes longer than that to restart. It
passed 20,000 seeds, and then gave three wrong answers in the next 115,000. In each, etcd lost only one write, the record of a
new name, and only its writer knew of it. Once the answer was slow to reach the writer, and twice the writer was cut off. The
others polled each other, found nothing missing, and gave the name a second log.

So the third row was built after all, for everything but placements. The answer to a write waited until a poll had told the
others of it, and etcd had answered once more without an interruption. It costs a new name one round trip to the nearest other site and one read of etcd. Writes that arrive during
a poll share the next. Holding every swap, and not just those that succeed, also slowed the look-up of known names, and a story about
sessions that return together failed on that.

Placements did not wait, because a failover would have paid that price twice, and 800 brokers that each polled ten others
about a stream's new placement would have made 6,400 connections in the middle of it. The case was written down as a limit.

## Witnesses

The simulator then [reached that limit once in 200,000 seeds](bugs-found-by-simulation.md#four-seeds-at-34d1b75), and acknowledged
work was lost. Scripted stories (`LostTakeover.*`, `LostRevocation.*`) showed that the hole was wider than that seed. All six fail without
witnesses, five of them with two primaries in one epoch. There were four causes:

- Placements and changes to firms did not wait for a poll, and nor did a broker that only read them.
- Exactly half of the replies would do, so two halves could each pass.
- So would a holder of every stream, and those may be a small minority.
- Each broker had its own sample of ten, so in a large cluster two majorities need not meet.

| Option | Verdict |
|---|---|
| Make placements wait for the same poll | Not built. It mends only the first cause |
| Poll a strict majority of all brokers | Not built. It is exact, but needs 400 replies among 800 brokers, and brokers that are dead but not retired count against it |
| Make epochs unique, for example with a random part | Not built. Two histories of a log could be told apart, but both would already have acknowledged work |
| A few witnesses that etcd itself names, and that can be replaced | **Kept.** It replaces the sample and both exceptions |

*Wrong guess:* that a fixed set would slow every failover and tie the cluster to a few brokers for ever. A broker dials the
witnesses as soon as it expects a change, so that overlaps with the takeover, and a lost witness is replaced unaided.

**Why it is safe.** Suppose that etcd loses a write which some broker has acted on. At least half of the witnesses had evidence of it on disk before the
loss, because etcd answered once more after their replies, with no interruption. Every broker sees an interruption after the loss, and then
hears from more than half of the witnesses that the restored root names.

- If those are the same witnesses, the two polls meet in one of them.
- If they had been replaced by then, etcd has also lost the root that began the replacement. That root named both sets and was confirmed by both
  before the old set was dropped, so the old witnesses notice that loss.
- If etcd has no root at all, every broker whose disk has served the cluster begins a rebuild. That needs all brokers, and so names
  new witnesses without asking the old.

Confirming takes only half, and checking more than half, because confirming is what a failover waits for. With two sites there are three witnesses in each, and the
rule applies within each site and then to the two. So a failover needs nothing from the other site.

**What it costs.** These are simulated times from a crash until events flow again, with round trips of 2, 16 and 18 ms between three sites.

| Cluster | Before | With witnesses |
|---|---|---|
| 30 brokers, a stream's primary or an edge in each site (`FailoverTime`) | 47 to 120 ms | 44 to 114 ms |
| 81 or 801 brokers, one stream's primary | not run | 95 ms |
| 2, 3 or 4 brokers in one site, until a publish is acknowledged (with 2, the broker restarts at once) | not run | 20 to 29 ms |

Among 801 brokers, the witnesses that were looked at had at most 20 links just after that failover, since most brokers hear from their neighbours
that a write is confirmed. After an interruption of etcd, every broker polls, so each witness has 799 links for a few seconds. That has
not been run on real machines.

**What was given up.** The survivor of just two brokers, hosts or sites used to go on after `settle`. If its contact with etcd also breaks
before the lost witnesses have been replaced, it now waits for them or for an operator. It cannot tell this from the failure above.

**What is still assumed.** A witness that comes back with an old or empty disk replies like any other. If it is the only one in which the two
polls meet, the loss goes unnoticed until some broker that knows of the write is heard from.

The round `takeovers_lost` draws such splits at random, and `weir_sim --plant confirm_writes_alone` shows that it finds the bug: 17 of seeds 1 to 1,000
then fail, six of them by losing an event.

### A writer could hide a loss

Review of the witnesses found an older hole, which no seed had. A broker keeps only the newest write as evidence, and that works if
its writer does not raise its key once the write is lost. But a writer that had got no answer, or one that it could not check, did not
require its own write. Others read of that write and kept it in place of all earlier evidence. After a restore the writer tried again until its key had
passed the lost revision, and nobody noticed anything. Both stories `EtcdLossAfterAnUncertainWrite` lost an acknowledged event that way.

Now a write requires its writer's key to be just as the writer left it. If it is not, or if no answer comes, the client goes on under a new ID. A new ID for every
write would have been simpler, but each leaves a key in etcd. One case remained [until later](forked-etcd.md), because a late transaction was sent again as it was: etcd could carry out one
copy before it goes back and another afterwards, within the 5 s for which the client tries.

## Repairing

The plan was a command that an operator runs. But a rebuild in which every broker takes part needs no judgement, and until it is
done one crash stalls the cluster, so the brokers begin it themselves. The command is for doing it on demand, and for giving up a
broker that will not return.

- **A new prefix, not repairs in place.** What the old keys say after unaware writes is anyone's guess, and a late swap could land
  on a repaired key. A new generation needs no deleting, and comes into use with one swap of the root.
- **Restored values keep their revisions.** A replica that sees a new revision which it did not propose stops trusting its own
  copy, so new revisions would have made every log recover from disk at once. The price is one more read before the first swap of
  each restored key.
- **All brokers, not all but one.** Two brokers know everything that was acknowledged, which suggests that one may be missing.
  But the missing one may know of a placement that nobody else has heard of yet, and bring it into force with its new partner
  after the rebuild. A broker that was left out therefore forgets what it knew, and starts again, as soon as it hears of the
  new generation.
- **Names come from the logs.** Every copy has them already. Only the roster, firms and placements had to be added to the journal.

## What the simulator found in the new code

Besides the wrong guess above, one bug. An operator ordered a rebuild in a cluster's first half second. The roster had been read before any
check and so had not been kept, reading it again had failed, and no broker had one to write. A broker now keeps its roster at the
moment that it first passes the check.

## What the review found

- **A writer's ID was its broker's name.** A broker that had written last, and came back with an empty disk, knew nothing of its own
  lost writes and raised its key past them. The story `EtcdLoss.IsNoticedAlthoughTheLastWriter...` lost an event that way. Each start
  now draws a new ID, so a key is raised only by the process that wrote it.
- **Giving up a broker wrote the roster with a revision of the new generation.** If etcd was lost again before that generation was
  complete, the roster was put back with a revision that no swap could match, and a drain retried for ever.
- **The sample was nine.** With two equal sites, a broker could have four of them in its own site, and so never reach exactly half.
- **Routine reads did not depend on the cluster's size.** By calculation, 800 brokers that waited in a rebuild would have asked etcd
  for the roster over 5,000 times a second. Such reads are now spaced to 250 a second in all. This has not been run at that size.

A later run found another, once in 100,000 seeds. Both brokers of a cluster lost power 6 ms after a rebuild, before their disks
had the record that they had taken part in it. Each came back believing that it had been left out and forgot what it knew, and then
etcd was wiped again. A broker now flushes that record before it says that it is done.

## Left alone

- Old generations stay in etcd. Each is about as large as the names in use. So does one empty key for each writer's ID.
- A swap that fails still writes its writer's key, because etcd does not let several nested transactions write one key.
- Watches carry no evidence, so each change that they report is read again. That adds one read of etcd to the time in which a
  broker hears of a stream's new primary.

## The rules as built

These are the exact rules and thresholds at version 0.1.0.

The witnesses are a few brokers that remember the latest writes to etcd. A broker that was away asks them, and so notices if etcd
has lost writes meanwhile. There are up to five, spread over sites and hosts, or three in each site if there are two sites. At
first they are the first brokers of each site, on different hosts. A witness that is down, draining or has a hung disk is replaced
without an operator. That takes a moment, or `failback_delay` (3 s) if the new set would tolerate fewer failures. If a drain
leaves only two brokers or two hosts in service, a drained broker stays a witness for as long as it runs, and may still be stopped.
One also stands in as the third witness while just two of the brokers in service are up.

Restored values keep their revisions, so no log moves because of a rebuild. A log's next change of holders skips some
   epochs, because a power cut may have left entries of one that nobody remembers. A broker that has done its part takes no new
   name into its logs until the rebuild has ended, since that name would be on no list.

Any one broker of three or more, any one host of three or more, and any one site of three or more may be lost at any moment. If one
of just two brokers, hosts or sites is lost, and contact with etcd breaks before its witnesses have been replaced, the rest wait for it, or
for an operator's word that it is gone. They cannot tell whether it went on without them and etcd has forgotten that.

### How many witnesses are needed

There are up to six [witnesses](../src/core/README.md#when-etcd-loses-writes), spread over sites and hosts, or three in each of two sites. One that is
down, draining or slow is replaced unaided. Writes to etcd need more than half of them, or half if there are only two hosts. A broker that has started or lost contact with etcd needs more
than half. With two sites, writes need two of either site, and such a broker two of each.
A witness that has just started may have an old disk, so if there are just five, three are not enough while it is one of them.
One that has started on an empty or copied folder vouches for nothing, so a check that needs it waits, unless all answer, most are like it, or another has kept in touch with etcd.
