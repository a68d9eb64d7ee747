# Disks that have restarted prove nothing alone

## The problem

Two holders that had both restarted compared their copies only with each other. If both had been restored from backups, the log went on
from the past. On real processes an absent session then got an event that its acknowledged filter rejects, while `weir status` exited 0.
IDs jumped at each such start by a counter in the placement, which a restore of etcd rewinds, and which had ten bits.

## The saved mark

Each broker writes the saved offsets of the logs that it leads under one key, `saved/ID`, every five seconds while they change, and
when it is told to stop. A log goes on from disks only if the longer copy reaches that mark. Otherwise it waits for `weir recover --empty`, which tells its clients.

| Option | Writes a second at 80 and 1,000 brokers (calculated) | Why not |
|---|---|---|
| In the placement | One for each busy log, every 5 s | Each revision pairs the holders again, and every broker watches the streams' placements |
| A key for each log | The same | A broker leads several logs |
| A key for each broker, every 5 s | 16 and 200 | Each new write also makes every broker add a record to its journal |
| **The same, but every 20 ms times the number of brokers beyond 250** | 16 and 50 | Chosen. At 1,000 brokers a mark may be 20 s old |

Nobody watches the marks. A holder reads its primary's key only while it is not trusted. An ordinary write polls the witnesses, and a mark does not:
nobody acts on having written one, and at a stop of the whole cluster the witnesses are stopping too. A rebuild of etcd carries the marks over, and primaries write them again.

`tests/model/marks.pml` holds in 55,097 states, and shows three ways to get it wrong. The mark must be of saved entries, or a power cut would make logs wait. A
broker must keep the marks of logs that it no longer leads, or a restored primary erases the evidence against itself. And a holder must read the mark again when its partner restarts.

`weir up` and `weir node` used to signal etcd and the brokers together, so the last mark had nowhere to go. They now stop the brokers first. Ctrl-C signals a
whole process group, so etcd has one of its own.

## The ID floor

A stream's placement has `id_floor`. Each start from disks sets it to the time of day in nanoseconds, and each new process of a publisher begins above it.

| Option | Outcome |
|---|---|
| The time, plus 2<sup>38</sup> for each start, and at least 2<sup>38</sup> above the old floor | The first plan. 2<sup>38</sup> ns is 275 s, so each start puts the floor further ahead of the clock, and a restore that forgets two starts brings it down again. Dropped on that arithmetic; `AColdBackup.NorDoIdsFall...` is the case |
| Microseconds, which fit in a JavaScript number | One publisher can use more than a million IDs a second |
| **The time, but at least 2<sup>30</sup> above the old floor, or 2<sup>38</sup> above the highest floor if the clock is over 69 s behind that** | Chosen. A right clock is never overtaken by starts that are two seconds apart, and a wrong one never lowers the floor |

After a rebuild of etcd a name may be made again in another stream, and clients need its IDs to be in a later series. So from then on the highest floor of any stream is used,
plus two series for each rebuild or recovery. One would not do, since a floor can lie just below the end of a series. The count used to be read back out of the ID, and is now stored as the record's `edition`.

IDs have nineteen digits after the first restart of both holders. They stay below 2<sup>63</sup>, and are text in JSON, STOMP and the console.

## What no rule can mend

[A later design](histories.md) did mend the outage of etcd in the first of these, and the third.

- Entries saved after the last mark, if the primary was killed or etcd was out of reach, and both disks then go back to just that mark or later. Readers and running clients may still show the loss.
- A restore of etcd together with both disks destroys the marks too. IDs still rise, if the clock is right and was not ahead before.
- If such a restore also undoes a rebuild of etcd, names that were made after the rebuild get lower IDs than they had, since their series lay ahead of the clock.

In each case every record of what was lost is gone, and the bytes that are left are those of a run that lost nothing.

## Tests

| Fault | Test |
|---|---|
| An absent session goes back to old filters, or starts afresh | `BothDisksAreOld.AnAbsentSessionDoesNotGoBackToItsOldFilters`, `.AnAbsentSessionThatTheyLackIsTold`, `backups_test.py` |
| A running one is told `session_deleted` | `BothDisksAreOld.ARunningSessionThatTheyLackIsToldOfALoss` |
| A session reads past a gap before the evidence comes | `BothDisksAreOld.ASessionIsToldThoughAllWhoReadTheLostEventAreDown` |
| A forgotten process is told `fenced` | `BothDisksAreOld.TheMarkAloneShowsThatAProcessWasForgotten`, `Claim.ShowsAForgottenProcessWithWhichTheCountRanOut` |
| IDs repeat after 1,022 starts | `BothDisksAreOld.NoIdIsUsedAgainAfterAThousandRecoveries` |
| IDs repeat after 2<sup>38</sup> events | `RestoredStream.GivesNoIdAgainThoughAPublisherHasUsedOneEveryNanosecond` |
| IDs repeat after a whole cluster is restored | `AColdBackup.HasNoIdUsedAgain`, `backups_test.py` |
| A running session then drops new events | `AColdBackup.DropsNoNewEventOfASessionIfOnlyItsStreamHasRestartedSince` |
| A record that names no start hides a restore | `RestoredRecordTest.EndsItTooIfTheRecordNamesNoStart` |

The new writes shifted the simulator's timing, and `StaleCopy.SuppliesARecoveryThatIsInterruptedTwice` failed. It destroyed the only source of twelve entries once twelve
records had been written, but the first of those is the recovery's own. It had passed only while the last two arrived in the same 100 µs. The broker was right to report the loss, and the story now waits for thirteen.
