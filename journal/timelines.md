# A proved break begins a timeline

## The problem

One log's break may be all that shows a restore of everything, so the other logs must hear of it. Version 0.3.0 tried to get that exactly right. A break was lone, whole or
suspected. The membership kept the verdicts, and each log searched its starts for the one nearest in time. Seven fixes had each added a part, and two faults remained, both with tests
that were expected to fail:

- A restore of everything, a restart, and a second restore of one stream hid the first. A sequenced name of another stream then published a lost number again, untold.
- When one group's two holders went back, every unknown session name counted as lost, although etcd had lost nothing.

Use on real processes found three more. A name that was deleted after a restore stayed lost. New sequenced names were told `data_lost` for ever after one restore, five of five, even
after `clear-names-lost`. And `--resume-after 0` on a name at 654,140 did nothing and exited 0. Once a copy of a folder knows that it is one, every restore meets these.

## The rule

The timeline is the id of the latest start that is proved broken and is not lone. A log that hears of a new one takes its latest start for a break. `Restores` answers every
question that needs more than one log's history.

| Option | Outcome |
|---|---|
| Mend the verdicts once more | Not tried. Each earlier mend had left another order of events open |
| Every break tells everybody | In a trial, seven stories raised false alarms beside a stream that had kept running |
| **Every break but a lone one tells everybody** | Chosen. Of the restore stories, only the two expected failures changed, and one that expected a publisher to wait for etcd before it was told |

`tests/model/timeline.pml` holds in 2.8 million states with four starts, and in 20 million with five. Each of its four shortcuts breaks it:

- A lone break must not explain a receipt that the start which it lost had lacked too. It explains one only if that start went on from the receipt's own history, at or beyond it.
- A break by hearsay explains no receipt, since what was heard may be the echo of an earlier restore in the backup.
- A break that a seal shows is announced like any other, since another log may have been put back by blocks.
- A seal is not renewed at boot.

A deposed primary takes a later start's receipt for proof. So a break counts only once the entry that proves it is saved, and `LogStart::proved_at` says which that is.

## Names after a lone break

etcd still has the bindings, so a name is lost if it was bound before the break and its log does not know it. A binding records the log's latest start for that.

| Question | Answer |
|---|---|
| Why not compare the binding's revision? | Every open of an unknown name writes the binding again |
| Why not have the log refuse the open, as for other losses? | That comes after the invitation, and an unused invitation deletes the binding. The second attempt would have made a new session in silence |
| What if the session is deleted and made again at once? | Its old binding outlives it for a moment, and looks like that of a lost one. So a deletion in such a group writes a new binding first |
| What if etcd loses its data later? | The bindings were the only record, so all unknown names count as lost from then on. A start records the generation in which etcd had all the log's names |

The deleted name stayed lost because an invitation forgot what its binding knew. It now carries that.

## New sequenced names

`clear-names-lost` covers publishers. That alone was not enough: the new name's second process was told, since no process had ever given its number. A record now has the break and the
timeline that were known when it was made, and is told only of later ones.

## `resume_after` behind the name

| Option | Outcome |
|---|---|
| Refuse whenever the name is further on | It breaks a script that is run again after its first attempt published something. It also breaks the manual's advice after a restore, when subscribers had less than the backup |
| **Refuse unless the number is in doubt, or this is the last one given** | Chosen. A repeat is harmless, since what follows is answered as duplicates |

A standby that has stood by is not refused, because the holder may have passed its number a moment before it left. The broker decides, so clients of 0.3.0 get the refusal too.
A name that was given a number under 0.3.0 may have no record of which, and takes any once.

## What it costs

- The rule is blunt. If a log shows a restore late, and others have restarted since they were told, they are told again. A break beside a running stream that is out of reach counts as a
  restore of everything, where a verdict used to wait.
- Stored verdicts of 0.3.0 are still read, and the search for the nearest start remains for them alone, in eight lines. Without it an upgrade would tell every sequenced name of an old restore again.
