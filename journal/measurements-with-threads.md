# The redesign, step by step, on a quiet machine

**Status: record.**

The machine has 32 virtual processors of an AMD EPYC, with AVX2 and no AVX-512. Brokers and the load generator share them. Every load has TLS and default settings, and lasts
8 or 10 s. Latencies are in ms. A range covers three runs, and a single figure is one run. No run delivered anything wrong.

## Tidewater on 9 brokers

Each row includes those above it.

| Commit | What it adds | p50 | p99 | Change p99 | Brokers' cores | Idle p50; change |
|---|---|--:|--:|--:|--:|--:|
| 47954efc | | 19-24 | 117-139 | 193-229 | 8.5-8.9 | 5.9; 26 |
| 8261be33 | No lease | 13-14 | 76-100 | 184-205 | 9.1-9.5 | 5.3; 25 |
| 85b7990d | Flooding, I/O threads, one linger | 15-18 | 80-96 | 180-213 | 14.0-14.2 | 2.6; 17 |
| 1aeaec33 | Rounds and changes on workers | 14-23 | 70-131 | 135-270 | 13.8-15.9 | 1.6; 7.7 |
| 2def0698 | The general index, unmerged summaries, warm backups | 24 | 139 | 262 | 14.0 | 1.5; 13.8 |

The host withheld up to 3.5 processors in the last two rows, and their worst runs are those.

## Other loads

| Load | 85b7990d | 1aeaec33 | 2def0698 |
|---|--:|--:|--:|
| 3 brokers, p99 | 4,850-6,029 | 86-125 | 109 |
| Twice the rates, p99 | | About 5,000 | 2,949 |
| 80 brokers, p99 | | 1,573 | 15,466 |
| Busiest broker killed, longest | 6,464-10,200 | | 1,808 |
| Busiest broker frozen, longest | | | 2,606 |
| A site frozen at half the load, longest | | | 1,390 |
| `gauges`, `payments`, `rides`, p99 | | `rides` 180 | 68, 117, 76 |
| `logs`, `telemetry`, p99 | | `logs` 4,325 | 156, 786 |
| `listings`, `adverts`, p99 | | | 6,291, 7,078 |
| Random loads, p99 | | 12,059 (seed 600132) | 109 (932962), 18,543 (804835) |

## 73520d20 against 47954efc

Three alternating runs of each, with fresh seeds, in the order run. The host withheld 1.1 processors in the third run of the new build on 9 brokers, and at most 0.4 in any other.

| Figure | 47954efc | 73520d20 | Target |
|---|---|---|--:|
| Idle, p50 | 5.8, 5.4, 6.1 | 1.2, 1.4, 1.3 | 1.5 |
| Idle, change p99 | 25.6, 24.6, 26.6 | 5.9, 6.3, 6.1 | 8 |
| 9 brokers, p50 | 21.5, 17.9, 20.5 | 11.3, 13.1, 14.1 | 5 |
| 9 brokers, worst second | 172, 147, 143 | 92, 100, 102 | 15 |
| 9 brokers, change p99 | 233, 209, 201 | 152, 176, 168 | 40 |
| 9 brokers, cores | 8.8, 8.5, 8.6 | 13.3, 13.6, 13.2 | 11 |
| 3 brokers, worst second | 14,156, 8,258, 12,299 | 94, 90, 96 | 25 |
| Busiest broker killed, longest | 8,041, 5,806, 6,206 | 1,575, 905, 5,251 | 250 |

The slow third failover was not traced.

## The wrong guess

The design assumed that the idle cores were there for the taking. On 9 brokers they are not. Threads raised the brokers from 9 processors to 15, and the generator from 6.5 to 8,
mostly in smaller packets and wake-ups. A burst then needs more than the machine has, and p99 is the time that it takes to drain: without bursts it was 24 ms. Threads did cure
the loads that one thread per broker could not carry at all. What is left is the processor time of each event and each change, and no one function has over 5% of it.

## Fresh seeds of the simulator

Of seeds 6188000 to 6207999 at 73520d20, one failed. In 6195366, a1 is not ready in time after the faults end. Its links hold only 3,325 bytes, and logs were still moving 20 s after
they began to. Nothing was lost or wrong. The links had nothing to do with it. The seed's disks hold four seconds of events, and were full on and off. etcd was a second away, so each step of a move took 3.5 to 7 s.
Any moment of fullness began a move, with no pause between moves, so some log was always on its way: 37 changes of holders in 32 s. A disk must now have been full for as long as a step takes.
With that rule applied to the same history from when etcd moves away, there are 14 changes, and all is settled after 8 s.

## Every load at cf2f9c58

One run of 8 s each, with fresh seeds, in ms. Nothing was wrong in any that finished. The last column is how many processors the host withheld.

| Load | Seed | p50 | p99 | Worst second | Longest | Change p99 | Cores | Withheld |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Idle | 175702 | 1.4 | 4.2 | 6.1 | 9.8 | 10.0 | 1.7 | 0.1 |
| 9 brokers | 177463 | 13.1 | 74 | 88 | 148 | 143 | 14.4 | 1.8 |
| 3 brokers | 551369 | 13.1 | 47 | 55 | 84 | 92 | 9.7 | 0.5 |
| 80 brokers | 648277 | 90 | 1,475 | 2,359 | 3,158 | 3,211 | 19.4 | 2.0 |
| 30,000 connections | 446529 | 209 | 672 | 819 | 1,233 | 1,032 | 14.7 | 1.1 |
| Twice the rates | 833765 | 21 | 47 | 56 | 104 | 96 | 16.0 | 0.6 |
| Killed | 615674 | 11 | 52 | 102 | 192 | 111 | 14.6 | 0.5 |
| Frozen | 156948 | 11 | 393 | 573 | 758 | 541 | 14.6 | 0.2 |
| Site lost | 53562 | 8.1 | 754 | 950 | 1,392 | 1,049 | 9.3 | 0.1 |
| 1,000 brokers, up in 16 s | 476402 | 36 | 270 | 434 | 738 | 672 | 24.9 | 0.6 |
| gauges | 675533 | 10.5 | 41 | 50 | 83 | 80 | 12.1 | 0.6 |
| payments | 5723 | 14.3 | 88 | 119 | 171 | 176 | 14.0 | 1.0 |
| telemetry | 98283 | 18.4 | 197 | 233 | 334 | 385 | 15.9 | 0.7 |
| rides | 942743 | 12.5 | 100 | 135 | 173 | 180 | 15.2 | 0.3 |
| logs | 851677 | 12.8 | 127 | 172 | 252 | 270 | 15.5 | 0.1 |
| listings | 359530 | 15.4 | 152 | 201 | 306 | 295 | 16.5 | 0.1 |
| adverts | 300044 | 41 | 258 | 319 | 451 | 467 | 17.5 | 0.8 |
| Random | 503979 | | Not finished after 53 s | | | | | |
| Random | 805251 | 1,278 | 9,961 | 10,224 | 10,443 | 11,010 | 17.7 | 1.5 |
| Random | 422480 | 15.1 | 76 | 125 | 181 | 152 | 15.4 | 0.4 |
| Random | 660660 | 52 | 217 | 287 | 362 | 336 | 19.1 | 0.2 |
| Random | 136602 | 16.1 | 104 | 152 | 193 | 172 | 16.7 | 0.0 |

Three more runs of some, with the withheld processors in brackets:

| Figure | Runs |
|---|---|
| Idle, p50; change p99 | 1.6, 1.2, 1.4; 7.2, 6.3, 7.3 |
| 9 brokers, worst second | 111 (2.7), 37 (0.0), 64 (1.1) |
| 3 brokers, worst second | 76 (1.4), 92 (0.4), 68 (0.0) |
| Killed, longest | 230 (0.4), 372 (1.4), 273 (0.2) |
| rides, p99 | 66 (0.0), 70 (0.0), 72 (0.1) |
| rides at 2f371b94, alternating with those | 125 (2.9), 51 (0.0), 68 (0.2) |

The last two rows were run because the first table suggested that the latest changes had slowed `rides`. They do not show that. On 9 brokers the figure follows the withheld processors almost exactly, so
there is no slack.

Seed 2527 of `weir_sim --keys` fails at this commit: a replay's start is refused while a host is being lost. A full disk was the first guess, but that seed's disks have no limit.

## Every load at 444463e9

One run of 8 s each, with fresh seeds, in ms. Nothing was wrong in any. A load in bold meets all its targets.

| Load | Seed | p50 | p99 | Worst second | Longest | Change p99 | Cores | Withheld |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| **Idle** | 979464 | 1.5 | 3.1 | 3.6 | 4.9 | 7.9 | 1.7 | 0.0 |
| 9 brokers | 701852 | 10.2 | 44 | 78 | 106 | 131 | 14.5 | 0.7 |
| 3 brokers | 551216 | 10.2 | 31 | 39 | 59 | 74 | 8.0 | 0.1 |
| 80 brokers | 277110 | 31 | 104 | 131 | 187 | 319 | 18.4 | 1.3 |
| 30,000 connections | 539537 | 102 | 319 | 369 | 575 | 705 | 13.9 | 0.4 |
| Twice the rates | 51067 | 11.3 | 21 | 25.1 | 54 | 46 | 14.2 | 0.3 |
| **Killed** | 870994 | 9.5 | 30 | 61 | 159 | 156 | 13.5 | 0.5 |
| **Frozen** | 714487 | 8.7 | 352 | 541 | 684 | 524 | 13.0 | 0.1 |
| **Site lost** | 790341 | 7.0 | 754 | 1,049 | 1,378 | 1,081 | 9.3 | 0.0 |
| 1,000 brokers, up in 15 s | 314549 | 24 | 74 | 84 | 96 | 123 | 14.1 | 0.2 |
| gauges | 201956 | 8.4 | 26 | 32 | 57 | 59 | 10.5 | 0.0 |
| payments | 804077 | 9.0 | 32 | 37 | 66 | 76 | 11.0 | 0.0 |
| telemetry | 761809 | 10.5 | 82 | 94 | 137 | 209 | 14.2 | 0.0 |
| **rides** | 499303 | 8.4 | 21 | 25 | 55 | 46 | 9.9 | 0.0 |
| logs | 969104 | 9.2 | 34 | 40 | 59 | 92 | 11.6 | 0.0 |
| listings | 246506 | 10.0 | 70 | 86 | 120 | 172 | 13.7 | 0.0 |
| adverts | 166855 | 11.3 | 98 | 117 | 149 | 229 | 16.0 | 0.0 |
| Random | 753856 | 51 | 270 | 279 | 317 | 311 | 19.5 | 0.0 |
| **Random** | 494823 | 7.9 | 13 | 18 | 31 | 35 | 10.8 | 0.0 |
| **Random** | 347360 | 10.5 | 21 | 25 | 49 | 44 | 13.9 | 0.0 |
| Random | 97499 | 32 | 131 | 156 | 195 | 270 | 17.7 | 0.0 |
| Random | 347005 | 672 | 3,736 | 4,325 | 4,781 | 4,850 | 17.9 | 0.0 |

Three alternating runs of each, in the order run. The host withheld at most 0.7 processors.

| Figure | d5a52d1c | 444463e9 |
|---|---|---|
| Idle, p50; change p99 | 1.3, 1.2, 1.2; 6.8, 5.9, 6.3 | 1.4, 1.4, 1.2; 7.7, 7.4, 7.4 |
| 9 brokers, p50 | 10.8, 9.5, 9.2 | 9.5, 8.4, 8.1 |
| 9 brokers, worst second; change p99 | 64, 42, 52; 98, 70, 74 | 49, 34, 28; 86, 68, 52 |
| 9 brokers, cores | 15.2, 14.7, 14.6 | 14.6, 13.2, 13.1 |
| 3 brokers, worst second; change p99 | 48, 54, 49; 82, 80, 82 | 29, 35, 38; 60, 65, 78 |
| Killed, longest; change p99 | 202, 182, 220; 106, 84, 96 | 134, 264, 153; 113, 180, 156 |

So a change has become slower in an idle cluster and around a failover. Neither was traced.

Ten minutes on 9 brokers (seed 731905) made 6.3 billion deliveries, with nothing wrong, no takeover and no reconnection. The p99 was 25.6 ms. That of the median second was 16, and that of the worst 66.

## Fresh seeds at 444463e9

Of seeds 38143000 to 38162999, one failed. In 38153637 a session closed cleanly, and its next process got two events again. While a change is open, a session is still sent the events on which both
filters agree. This one then fell behind, and was rightly marked as being ahead of its offsets until a barrier. But it kept the barrier that the change had already passed, so the mark was cleared at once.
Two of the three places that set the mark also dropped the barrier. Now one function does both.

With that fix, seeds 61948000 to 61967999 passed, and so did the first 2,000 of them with `--sites`. With `--keys` one of those failed. In 61948969 a round had filled the disks, so `keep` gave way as documented, and a later replay
still asked for a time before that. The refusal was right, and the checker was wrong. The first repair stopped asking for such times, which would have hidden an incomplete replay. Such a replay must now be either refused at its start or complete.
