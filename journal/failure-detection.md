# How long a silence means death

**Status: stands,** but [after steady traffic](steady-traffic.md) the time-out is shorter. Brokers send a heartbeat every 150 ms, and treat 700 ms of silence as a failure.
[heartbeats.md](heartbeats.md) lets idle brokers send half as many, and [links.md](links.md#long-paths) allows more time on
long paths.

**Decision.** `silence` is 700 ms, with a heartbeat every 150 ms. That is about the longest that keeps a silent broker's
cost under 1.5 s. Shorter is safe on a machine that brokers have to themselves, and harmful on one that is short of processors.

## The problem

A crash closes sockets and is noticed at once. Only a paused or cut-off broker needs the time-out, and its subscribers wait
all of it. A false alarm breaks no promise, but costs a takeover, a new copy and a crowd of reconnections, just when the
machine is short of time. Clients use the same limit on their broker.

## False alarms

`bench/load/tradeoffs detector-full detector-tenth`, with 9 brokers and no fault, so every alarm is false. Each figure is one
run; raw rows are in `bench/results/tradeoffs/`. *Saturated* is 8 s of the full load on a quiet 16-core machine, with every
broker near a whole core. *Starved* is 15 s of a tenth of the load on a machine overloaded by other work (load average 50 to
80 on 32 threads). That work came and went, so those columns show what can happen, and do not rank neighbouring rows.

| Silence / heartbeat, ms | Saturated: takeovers | reconnections | Starved: takeovers | reconnections | Longest delay after SIGSTOP, ms |
|---|---|---|---|---|---|
| 50 / 10 | 0, 0, 0 | 3,015; 1,514; 1,000 | 33, 35, 0 | 21,251; 18,965; 311 | |
| 100 / 20 | 0, 0, 0 | 0; 152; 690 | 0, 0, one run unfinished in 60 s | 0; 0 | |
| 200 / 50 | 0, 0, 0 | 0; 0; 0 | 0, 58 | 534; 13,999 | 772, 604, 622 |
| 400 / 100 | | | 0, 7 | 1,001; 3,007 | 842, 880, 674 |
| **700 / 150** | 0, 0, 0 | 0; 0; 0 | 0, 0 | 0; 0 | 1,377, 1,155, 1,077 |

Nothing was wrong in any run that finished. The default is not immune: with 80 brokers on 16 cores, one of six runs with
default settings counted a takeover (`routing.tsv`).

## What a failure costs

`bench/load/failover`: a tenth of Tidewater, every session audited, the broker staying dead. The table gives the longest
delay of any delivery, in ms, from when the event was due. Raw rows are `bench/results/load/failover*`. Nothing was wrong in any run.

Among 9 brokers each is a stream's primary, another's backup, a relay and an edge at once. So those rows are four different
victims, three times each, every one losing all four roles. Among 30, a victim is an edge and one thing more (one run each).

| Brokers | Victim | SIGKILL (target 500) | SIGSTOP (target 1,500) | Cut off (target 1,500) |
|---|---|---|---|---|
| 9 | Every role: median (range) of 12 | 271 (217-322) | 1,130 (1,076-1,377) | 1,113 (1,005-1,238) |
| 30 | Primary, two victims | 215, 151 | 946, 922 | 1,067, 977 |
| 30 | Backup | 132 | 963 | 1,004 |
| 30 | Relay | 219 | 1,015 | 1,053 |

The cuts among 30 ran on a busy machine, and the rest on a quiet one. In the logs of three kills, the survivors noticed, copied
the logs' tails in about 45 ms, had taken over by 100 ms, and began the returning sessions' catch-up at about 250 ms.

**The targets need processors to spare.** On the starved machine the same 12 cases took 0.9 to 15.8 s after SIGKILL and 1.1 to
6.3 s after silence, and only three met their targets; a trial cut before them took 6.8 s. In most of the worst, delays were already
long before the fault.

## A broker that is late itself

A broker that woke late already excused its peers' silence. Reading that code again found three gaps. Each is fixed, and the
first two have stories; their effect on a starved machine has not been measured.

- **It woke to closed links, and took them for deaths.** Its peers had hung up on it, so a slow backup deposed a healthy
  primary whenever that was slow to call back. For one `silence` after a stall, a closed link is now dialled again at once, and
  only that call's failure counts. A killed peer refuses it in one round trip.
- **Every stall began the silence afresh**, so a broker that was always late never missed anyone. Now the first stall does,
  and after it only the time lost is excused.
- Lateness of less than a heartbeat was counted as silence, and any lateness counted against a call in progress.

After a reset no timer is waited for. A takeover takes the recruit's snapshot, a read of etcd and the backup's own
flush, side by side, and then the swap. The flush is [needed](replication.md#after-a-restart).

## Wrong guesses

- That heavy load would cause false takeovers first. It caused none even at 50 ms: any frame counts as a sign of life,
  peers are read before clients, and a broker that was itself held up excuses the others. Clients give up first, and it is
  starvation of the whole process that fools peers.
- That the delay falls in proportion to the time-out. About 400 ms of it is recovery, so cutting the time-out to 200 ms only
  halves it.
