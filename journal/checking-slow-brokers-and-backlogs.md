# An independent check of slow brokers and of backlogs

**Status: record.** Somebody who wrote neither [slow-brokers.md](slow-brokers.md) nor [one-backlog.md](one-backlog.md) read both changes and tried them on real processes.
The machine's load average was 75 to 390 on 32 cores, so times show behaviour and not speed.

No event was lost, repeated, reordered or wrongly delivered, and no broker crashed. One flaw was found, and one run failed for want of progress.

## The flaw: on a crowded machine, a broker that was once slow stays so

`PaceMonitor::judge` renews `lagged_at_` whenever a suspect's slowdown is three or more, whatever its peers' is. So it gets no roles back, and `weir status`
exits 1 and calls it far slower than the others.

To reproduce it, stop one of three brokers for 92 ms in every 100 for five seconds, and then put all three on one core with six busy loops. For the 45 s that this lasted,
that broker was slowed 5 to 7 times and its peers 8 to 9 times. Status blamed it in seven of nine samples, and only warned once the loops had ended.

**Mended since.** The probation now starts again only if the broker is also slowed twice as much as its peers. In the same trial status exited 0 throughout, and the roles were back after 30 s.
The test is `PaceMonitorTest.RolesReturnToABroker...`. The run that failed below was not repeated.

## Recorded clients under faults

A checker judged what publishers and sessions sent and got, with keys, snapshots, conflation, replays and takeovers.

| Seed | Brokers | Faults and settings | Events owed | Result |
|---|--:|---|--:|---|
| 731901 | 9 | All the usual kinds. The whole cluster was starved, so few faults were made | 1.2M | Sound |
| 731902 | 6 | Kills, pauses, cuts, empty and old disks and drains, starved likewise | 0.7M | Sound |
| 731903 | 9 | All the usual kinds | 7.3M | Sound |
| 731904 | 6 | As 731902, with chunks of 2 KiB and small queues | 9.3M | Sound |
| 731905 | 9 | Starved brokers, kills, pauses, cuts, empty disks and a drain | 23.2M | Sound, but status took 80 s to exit 0. One broker counted as slow for 100 s |
| 731906 | 3 | Three cores, chunks of 1 KiB, tiny queues, 8,000 events a second, starved brokers, kills, pauses and cut clients | 9.4M | **Failed:** not drained 120 s after the last fault |

In the last run no rule on deliveries broke, and deliveries never stopped. Two brokers were busy, and the third held no role two minutes after it had been starved for seconds, as the flaw above would cause.
Release 0.3.0 had not drained that load either, when it was stopped after 60 s. It was further on by then, with 6.8M deliveries against 4.5M, but it ran on other cores and had fewer events to deliver.
So the load is too much for both, and whether the new code is slower with such tiny buffers is open.

## An overloaded edge

`weir bench` played 3,000 events a second, and 8 or 14 times as many for 15 s, to 600 to 1,800 connections with TLS that each took a tenth. Filters changed 40 times a second.
A light tenant listened in each site, and except with seed 16 one subscriber was stopped for up to 26 s. Every run was right in every count, delivered its whole backlog, and ended healthy.

| Seed | Edges | Fault during the overload | Peak, MiB | Light tenant's longest wait at that site, s |
|---|---|---|--:|--:|
| 11 | One, with the whole cluster starved | Another broker killed, and one paused | 495 | 53 |
| 12 | One, barely overloaded | The edge frozen | 237 | Not noted |
| 13 | One | Another broker killed, and one paused | 385 | 0.4 |
| 14 | Three on one core | One edge frozen. Its clients left within a second | 297 | 20 |
| 15 | Two on one core | One edge killed | 661 | 4 |
| 16 | One, with `session_limit` of 5 s | None. It was 45 s behind, and no session expired | 391 | 0.6 |
| 17 | Three | Another broker killed, and one paused | 1,565 | 11 |

With seed 17, memory rose from 350 MiB to 1.5 GiB when sessions began to fall behind, probably because the readers had become the limit. It then stayed level. That is three times `edge_backlog_bytes`, and was not compared with 0.3.0.
A light tenant is protected well at a lone edge, and poorly when a whole site is overloaded and its lanes are paused.

## Starved brokers

Nine brokers carried a hundredth to a seventh of Tidewater. Every delivery was right.

| Seed | Fault | Result |
|---|---|---|
| 4402, 4404 | One primary stopped for 92 ms in every 100, for 50 and 60 s | Its roles left within 6 s and stayed away. The p99 was then under 0.2 s. The later rise to seconds did not recur |
| 4403 | All stopped for 80 ms in every 100, for 35 s | No role moved, and nobody was blamed |

A run with seed 4401 was given up, since the machine took minutes to start it.

## Tests that were changed

- `Move.IsMadeInTheEndByABackupThatIsAlwaysLate` still requires the late backup to take over within the same time, and every owed event. It no longer requires that broker to lead at the end, which the new rule forbids.
- `test_deleting_sessions_that_do_not_exist_writes_nothing` has the same assertion over the same requests.
- The change to backlogs only adds tests.
- The simulator's check for false alarms now waits two more timeouts if a broker still counts as slow.

## Not tried

Sanitizers, a slow disk, wrong clocks, a hung worker, STOMP or large events at an overloaded edge, and disks that fill during an overload. Data races were looked for only by reading.
