# Bugs found by simulation

**Status: a record of bugs, which is still added to.** It lists what the simulator found, by seed and commit, with each cause
and fix. The output of the long run at `7e81e8b` is [kept too](../bench/results/simulation-100000-seeds-7e81e8b.txt).

A seed replays a failure only at the commit before its fix (`git log --grep "seed N"` finds that), and only roughly where
the simulator changed in between.

The broker's first version passed 99 of the first 100 seeds. Most bugs needed thousands of seeds, and the worst needed
57,201, so the 1,000 in CI guard against regressions and are no substitute for a long run after a change to `src/core/log`.

## The one that lost acknowledged work

Seed 57201 ended a session with `protocol_error`: a broker had told it that 63 changes were done when 86 had been
acknowledged. That broker was a paused primary, deposed long before. Its old backup had taken over, crashed, and come back
knowing nothing, and the primary had taken it back *under the old epoch*, a shortcut meant to spare etcd. The two then
committed as if nothing had happened.

Thinking it through gave a second way in. The backup's dead process may have left a swap on its way to etcd, which lands
after the pair has acknowledged more and promotes a stand-in that lacks it. So reading the placement afresh would not have
been enough. Both ways were written as stories, and each lost an acknowledged event
(`Trap.ARestartedBackupDoesNotGive...`, `Trap.ATakeoverMayTakeEffect...`).

Now only the very process that entered into a placement may rejoin under it. Any other is a recruit, and needs a swap. The
price is that a backup's restart stalls its logs while etcd is down. A broker also refuses to be overwritten or released by
a placement older than the entries on its disk. The seeds were then taught both tricks, and the old code failed 15 of 1,000.

The same reasoning found, with no seed, that a recruit could be told to discard its copy by a primary not yet aware of being
deposed, and then be trusted with nothing when the new placement arrived. Discarding now withdraws that trust. The story is
`Move.DoesNotTrustACopy...`.

## The one that threw away a sound disk's history

Seed 8009778, the only failure in 14,000. A broker had held a stream several times, and its journal still had an obsolete
snapshot, in a segment that another log kept alive. The snapshot after it had gone. On restart the chain took the old one for
its head, found all of that head's history, and let go of the other entries it had seen so far, as being of dead branches. They
were the history of the real head, whose snapshot came later in the journal. Usually the partner would fill that hole; here its
disk had just been emptied, so the log waited for ever. Now nothing is let go of until the whole journal has been read
(`ChainTest.AnObsoleteSnapshotOnTheDiskCostsNoHistory`).

## The one where a relay vouched for what it never pulled

Seed 122653, at `9b37bfd`, lost an acknowledged event with no disk or process at fault. A relay's last child for a lane left it and
came back, and a stalled link brought both requests in one turn. The relay dropped the lane and took it up again further on, but
still held the old flow's last marker, gathered for its next beat. It started the child there, and then told it that the stretch
up to the new flow's marker held nothing that it wanted. The hole came with beats, and several long runs had passed over it.
A relay now forgets what it has gathered of a lane that it drops (`RelayTest.DoesNotVouch...`).

## Three of 100,000 at `7a7927e`, and a race in drain

Each cause was confirmed by replaying its seed with that one fix switched on, and each story fails with the fixes off.

- **1025882.** A power cut kept a new snapshot and lost unflushed entries below it, which lay in an earlier segment. The only
  copy on a disk now had a hole, and the log waited for an operator. A snapshot is now ended only when no unflushed entry of its
  log lies in an earlier segment (`PowerCut.LeavesNoHole...`).
- **1019492.** The same hole, in an epoch whose placement both holders lost with their power, and etcd when it was wiped. The backup
  refused every invitation as coming from a deposed primary. Once it has read the directory, it now protects only what was saved
  (`PowerCut.MayLeaveEntries...`). One gap was left: if that broker was down until the log had moved elsewhere, the forgotten epoch's
  number was used again. That could lose events, and has [since been fixed](bugs/forgotten-epoch-is-used-again.md).
- **1090047.** A replay's window was limited by `link_backlog_bytes`, here 517. On a path of one second it was slower than the
  publishers, so a change waited behind it for over 30 s. The window may now always grow to 64 batches, which is what the default
  settings gave already (`LongPath.ReplaysAsMuch...`).
- **Drain.** A move toward a broker began just before it was drained. Its report showed no copy yet, so it was retired and switched
  off, and then proposed as a backup. A primary now gives up a planned move to a draining broker, and any move to a retired one.
  `weir drain`, and the simulator's operator, also wait until every broker has the new roster and none names that broker as its
  recruit (`Move.IsGivenUpWhenItsDestinationIsDrained`).

## Four seeds at `34d1b75`

- **2032196 and 2054157.** A client's path suddenly became 500 ms long, and it lost its connection. It connected to other brokers,
  and to its own only when one of them had named it. That took over five round trips, against time limits of three and four. A client
  now also tries the broker that it lost, as soon as it turns to a third other one with no word from any
  (`Retention.SparesAClientWhosePath...`). That is after 300 ms, so a limit below that plus two round trips can still be missed.
- **2071334: the check was wrong.** Stored filters took 58 kB of a broker's 60 kB. Events that were sent again after a restart waited for
  room, [as promised](../docs/promises.md), but the run removed the filters only once every event had its answer. In that one
  case (a full broker, and no more publishers waiting than were told to) it now removes them first, and then insists on every answer.
- **2129189 was mended later,** by [witnesses](etcd-going-back.md#witnesses). Two of four brokers were cut off, and the other two moved logs to themselves. etcd was then restored to
  before those moves, and the sides changed places. The first two knew of no lost write, made do with exactly half of the replies
  after `settle`, and took the same logs over again. Both pairs acknowledged work, and one pair's was lost: `protocol_error` was a client
  finding that its answered changes were gone. This was the known limit of placements, which did not wait for a
  poll. Here it was the former backup that took over.

## Twelve seeds at `34d1b75`

Five were mended first. Each story fails without its fix.

- **2164305.** One of two brokers died for good, and the other had not yet read the roster that named a third. It would not use etcd
  until a broker in its old roster answered, and it refused the newcomer as a stranger. A call from any broker of the cluster was
  then taken to show that it was not alone. [Witnesses](etcd-going-back.md#witnesses) have since replaced that rule: the survivor becomes the only
  witness, or else asks for an operator's word (`EtcdLoss.ABrokerWhoseOnlyPeerIsDead...`, `EtcdLoss.ABrokerThatLosesItsOnlyPeer...`).
- **2175096.** While all disks stalled, a new backup whose copy was only in memory began to take over, and sent the restarted primary a
  snapshot. A power cut kept that snapshot and lost the entries below it, so neither holder had a complete copy. A broker now takes over
  only once its own copy is complete on disk (`PowerCut.CannotStrike...`, which checks that the primary's copy is left alone).
- **2058099, 2066757, 2142876.** A primary handed a log over to make way for a broker on its own host, and the backup handed it straight
  back, every ten `settle` times without end. Each new epoch left entries to trim. In the first two a broken link kept the backup from
  that broker; in the third the reason was not found. The wait now doubles each time, up to 32-fold, which made such handovers rare.
  They [stopped](retention.md#making-way) once the primary asked its backup first (`MakingWay.HandsNoLog...`).

The other seven, and seed 3043314 at `ceb33be`, are in [the last stalls](simulated-stalls.md).

## Three seeds after the witnesses

| Seed | Cause | Fix | Story |
|---|---|---|---|
| 6027801 at `e9d40aa` | Two of three new witnesses were dead, which the broker that chose them had not yet noticed. The root then named both sets, and the new one could never confirm it, nor any later write | If the new set cannot confirm and the former can, the root goes back to the former. That is safe, since the former set has had a part in every poll until then | `EtcdLoss.NewWitnessesThatDie...` |
| 6025824 at `e9d40aa` | A new cluster lost power before any disk had the membership. An operator then ordered a rebuild, in which every broker waited for another to write one | A broker refuses that order until a membership is on its disk | `EtcdLoss.ARebuildCannotBeOrdered...` |
| 4001218 at `7ffe558` | The checker was wrong. A session with a limit of 1.57 s expired when its client was moved 500 ms away. The client took 3.7 round trips to return, and had still to be sent what it missed and confirm that | The checker excused a limit of under three round trips, and now excuses one of under five, as it already did for making room. The promise is only for a limit of several round trips | None, since no broker changed |

The wider excuse has a price: random runs would no longer report [seeds 2032196 and 2054157](#four-seeds-at-34d1b75), whose limits were three and
four round trips. That bug is now caught only by `Retention.SparesAClientWhosePath...`, which sets a limit of three and a half.

One case of the second remains. If etcd is also emptied before any broker has saved the membership, the brokers that have saved the cluster's
identity begin a rebuild that cannot end. Such a cluster holds no data yet, so its data folders can be emptied.

## The rest

These stopped a log or a client, kept disk space, or repeated events after a clean close.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 8 | With one broker dead and another cut off, changes were never answered | A site's only broker lists just two others as partners, and those were the two | Any broker may stand in |
| 8233 | A drain never finished | The same short list, in planned moves, which the first fix had missed | The list goes on through the whole roster |
| 955, 1009 | With only etcd down, publishes were not answered | etcd went in the middle of a hand-over, and writers were held back until its outcome was known | They resume after a heartbeat. A dismissed child is told who leads |
| 361, 2680 | Repeats after a clean close | The session closed just after reconnecting, when the client was ahead of the cut that was logged | Closing waits until it has caught up |
| 18 | A stream was never trimmed again | A session with no filters shared a slow connection and "fell behind". That gave it a cut, which nothing advanced or expired | Such a session cannot fall behind |
| 837 | Trimmed history stayed on disk | Only the first entry's segment was looked at, and history is fetched newest first. On a full disk nothing would have been written to age it | Look at all trimmed entries |
| 1230 | Segments were kept for good after damage | Entries that led to no head were not released with their log | Release them |
| 6265, 9702 | A fenced publisher waited for ever | Its refusal waited for the log, the broker stopped leading, and nothing answered its Open | It is sent elsewhere with the rest |
| 10484 | After a power cut in a new cluster, a log never came back | Its founder had been half recruited by another, and lacked the first entry, so neither copy could ever be complete | A founder starts afresh |
| 17410 | Two holders both stayed "taking over" | Each invited the other and gave way to the other, and they retried in step | One does not give way |
| 18153 | The same, with one of them leading | The fix above chose by broker id, so a backup could turn down its primary | The primary's invitation stands |
| 15541 | A catch-up never finished, and a link flapped | On a slow link one frame took longer than the silence, with the heartbeats behind it, and was asked for again each time | Part of a frame is a sign of life, for clients too |
| 101816 | A busy session got its events, but its changes were never answered | More came during each replay than could be held, so it set out again for ever and was never live | Each overflow doubles what may be held, up to 32 times, within the edge's overall limit |
| 35791 | With only etcd down, a log acknowledged nothing | Its recruit dropped out under an undecided proposal | [Invite it again](replication.md#a-proposal-that-stays-undecided) |
| 1010737 | A log that had been reported whole waited for an operator after one more crash | When etcd came back, the primary swapped its backup for a recruit that had silently died meanwhile | The recruit must answer once more first, and until the swap the log is not called settled |
| 2016186 | With etcd down, changes were never answered | A relay needed a replay from a stream whose primary it had not heard of, and only etcd could tell it | When etcd does not answer, ask the log's likely holders |
| 2053642 | With etcd down, a session never opened | Just after a hand-over the new backup lost its link, and proposed a takeover because etcd had answered a moment before it went | Only a read begun since the recruit was enlisted counts |
| 4090036, 4096830 | A new log was never founded | The fix above, at first, wanted a new read for every try, and founders took one recruit from each other faster than that | Only the first try counts |
| 4088465 | A fenced publisher was told `protocol_error` | A late copy of its first Open had taken the name back, with its count at zero | More answers than were given means `fenced` |
| 22492, 1034683, 1039918 | An idle broker stayed full, or two copies stayed on one host | A 60 kB snapshot outlived its state, and its size decided both when it was replaced and how much room a move asked for | Where room is short the state is measured, and a snapshot of twice its size is replaced |
| 6883, with little room in every seed | An idle broker stayed full | What a new snapshot would free was reckoned in segments, and entries can be larger than those | The bytes of trimmed entries count too |
| 10427, with little room in every seed | Two copies stayed on one host | The group's snapshot was 43 kB, each broker had 78 kB, and a move asked for twice the log's size | A copy that has to move [takes any place where it fits](retention.md#the-room-that-a-move-needs) |
| A story | `weir recover` said that all was well, and did nothing | A broker that had never held the log forgot the order when it learned the placement | Read the placement first |

## Where the simulator was wrong

- **Its first faults were too polite.** It caught `narrow_before_swap` in 1 seed of 100, and `answer_fence_without_backup`
  in none of 500: a primary that is cut off from everyone misleads nobody. Split brains, cuts into any two halves and
  brief stalls were added, and the second bug was then caught in 14 of 3,000, which is still thin: its story catches it every time. Planted bugs are how one knows.
- **The bound on disk use was a guess** (four segments and 32 KiB), and failed sound runs, because a log rewrites its
  snapshot only to free 64 times as much. It was replaced by two exact checks: no log keeps any entry, and no disk keeps
  more segments than that rule allows. Those found seeds 18, 837 and 1230, which the guess had hidden among false alarms.
- **"No repeats after a clean close" is not quite true** (seed 40719). An event can be delivered, lost unflushed in a power
  cut, and published again after the close. The checker now exempts events that were unacknowledged at the close, and
  `docs/promises.md` says so.
- **A storm could leave a broker draining**, so that a later drain had nowhere to go (seed 2896). That round now first
  makes the others active. A storm's order to end a drain could also overtake the round's order to begin one (seed 84793),
  so the round repeats its order, but only once for each such order ([why](final-check.md#were-the-corrected-tests-as-strict)).
- **The round of stalled moves began too soon** (seed 1022041). A silence left from the round before started a takeover,
  whose swap was held up until etcd had gone. A backup with such a swap undecided cannot follow its old primary, which the
  promises own up to. The round now lets such silences play out first.
- **Two false alarms were true.** In seed 1043115 a flush that began to crawl before its disk was mended was still under way, and its
  broker had not yet judged it slow. The check now asks the drives too. In seed 1005919 a full broker had been trimmed a moment before,
  [as in seed 5760](retention.md).
- **The silent client's round published more than the network could carry** (seed 24805): 10 kB every 85 ms, through windows of 2.4 kB.
  Other sessions fell behind through no fault of their own, so refusing was right. The round now widens the windows while it fills the
  disks. Its rate, its room and its verdict are unchanged.

### Two seeds that the checkers get wrong

Both are at `9b37bfd`. Both checkers have [since been mended](status.md#the-two-checkers).

- **124733** repeats an event after a clean close. Both holders had crashed and the one disk with the event was damaged, which is
  [a limit that the promises own up to](../docs/promises.md). The checker excuses that only if the event is acknowledged after
  the close has ended, and here it was 6 ms before. No broker could meet that, since a close is logged some time after its cut is chosen.
- **158478** runs out of processor time in the checker of debts. A subscriber died with hundreds of changes unanswered, and so did
  several successors with a few. While a delivery is still on its way, every combination is tried in vain. Given two more
  simulated seconds before the first look, the same run passes.

## Long runs

| Commit | Seeds | Failed |
|---|---|---|
| `20403fd` | 1 to 100,000 | 11. One was seed 57201. Four were repeats after a clean close (three were traced, all to the power cut above). Six were a log or a catch-up that was stuck: seeds 15541 and 18153, and four that looked the same |
| `3154e5a` | 1 to 100,000 | 1: seed 84793, the simulator's own fault |
| `9e95a12` and later | | See [the final check](final-check.md) |
| Just before `ad0ee93` | 2,000,001 to 2,100,000 | 4: seeds 2016186 and 2053642 above, and two clients that knew no living broker |
| `7e81e8b` | 4,000,001 to 4,100,000 | 4: seeds 4088465, 4090036 and 4096830 above, and one such client |
| `9b37bfd`, with swamped subscribers | 100,001 to 200,000 | 3: seed 122653 above, and two that are [the checkers' own](#two-seeds-that-the-checkers-get-wrong) |
| `a221f98`, and `f110c57` | 200,001 to 300,000, and on to 320,000 | None ([output](../bench/results/simulation-swamped.txt)) |
| With [witnesses](etcd-going-back.md#witnesses) | 3,000,001 to 3,004,000, and 4,000,001 to 4,004,000 | 1: [seed 4001218](#three-seeds-after-the-witnesses) |
| `e9d40aa` | 6,000,001 to 6,060,000 | 2: [seeds 6025824 and 6027801](#three-seeds-after-the-witnesses) |
| `ed6413e`, before those were mended | 7,000,001 to 7,010,000 | None |
| `98e3ee4`, after they were mended | 7,010,001 to 7,030,000 | None |
| `db09349` | 7,030,001 to 7,038,000 | None |
| `7e5ec9b` | 7,038,001 to 7,053,000 | None |
| `0b0e6fc` | 9,000,001 to 9,100,000 | None (`bench/results/simulation-100000-seeds-0b0e6fc.txt`) |

Those clients (seeds 2056306, 2084599, 4074215) knew only two founders, and both were down. Brokers that joined were named to a
client only when it connected. A broker now says Welcome again whenever its neighbours change.

The second took 78 minutes of CPU on a busy machine, 47 ms a seed. It simulated 290 hours, 2.1 million takeovers and 34 million
events, and insisted on 31 million deliveries. Its tally of rare paths is in `bench/results/simulation-100000-seeds.txt`. In
four of its seeds a broker judged some session's data lost, and no client was ever told so. That is presumably a deposed edge,
whose judgement cannot commit, but it was not traced. The code allows just that: the notice is logged at once, and the client is told only
once the ending is saved. The checkers found every owed event delivered in those seeds, so nothing was lost.

## From the Spin model

The first model of a relay lost an event with no shortcut on. After a takeover the relay attached to the new primary,
whose marker answered no child's fence and so was not passed on. What had been committed in between went unnoticed until
the next event. It is kept as the shortcut `KEEP_QUIET_AFTER_REATTACHING`, and is why half of all seeds end in silence.
