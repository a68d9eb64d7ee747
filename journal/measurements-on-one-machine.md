# Measurements on one machine

**Status: a record of measurements, mostly at commits `752ddd2` and `b399aeb`.** It holds every target of that time, met or
missed. [The performance page](../docs/performance.md) has the latest figures.

**Weir carries the whole Tidewater load without a wrong delivery. On one machine, in runs of a minute, every second's p99 is under
25 ms with 9 brokers, but not with 80,** where the worst second was 27 to 72 ms. The aims of a p99 under 10 ms and of changes within 25 are missed.
[On real machines](measurements-on-80-machines.md) is a page of its own, and [benchmarking.md](../docs/benchmarking.md) says what the load is
and how it is checked.

Latency runs from when an event was due until the application has it. Replication and disks are on, settings are the
defaults, and the load generator (5 to 7 cores at full load) shares the machine. Times are in milliseconds.

The machine is a virtual one with 32 hardware threads (AMD EPYC) and nothing else on it. Its host runs other virtual machines.
*Withheld* is how long our processors waited for the host's, in all.

## The main job

Full load: three runs of 60 s each, in the order run. Raw: `bench/results/full-load.tsv`.

| Brokers | p50 | p99 | p99.9 | Maximum | Worst second | Change p99 | Broker cores | Withheld, s |
|---|---|---|---|---|---|---|---|---|
| 9, at b399aeb | 9.5, 9.2, 9.2 | 18, 17, 17 | 23, 22, 21 | 45, 43, 48 | **24, 24, 22** | 147, 147, 147 | 6.8, 6.8, 6.8 | 9, 5, 6 |
| 80, at b399aeb | 16, 13, 10 | 39, 31, 21 | 60, 43, 28 | 122, 95, 60 | **72, 50, 27** | 111, 90, 70 | 12.9, 13.3, 13.5 | 182, 68, 1 |
| 9, at 752ddd2 | 8.5, 9.0, 9.0 | 17, 20, 20 | 28, 35, 40 | 78, 70, 125 | 31, 43, 53 | 117, 147, 143 | 6.0, 6.8, 6.6 | 26, 51, 39 |
| 80, at 752ddd2 | 12, 13, 12 | 26, 32, 29 | 35, 47, 41 | 70, 105, 86 | 37, 54, 47 | 82, 96, 86 | 13.8, 14.0, 13.5 | with the above |

Nothing was wrong in any, and each third run on 80 audited all 30,000 sessions for missing events. The earlier commit, 752ddd2,
[deleted old segments many at a time](hops.md#what-only-a-longer-run-showed), which stalled the disk.

![p99 in each second at full load](../docs/plots/latency-by-second.svg)

**Why it misses.** In a 100 ms burst at three times the rate, an event passes [eight stages](hops.md) of up to
5 ms each, and none dominates. Relays are the busiest single threads. On 80 brokers the worst second follows how much
processor time the host withholds. Changes wait in a burst so that events need not.

## Every target

Apart from the main job, these are single runs at 752ddd2 unless another commit is named. Raw, in `bench/results/`:
`every-target.tsv`, `index-752ddd2.txt` and `every-target-147205c.tsv`.

| Case | Target | Measured | |
|---|---|---|---|
| Full load, 80 brokers | Nothing wrong | Nothing wrong | met |
| | p99 under 10, worst second and change p99 under 25 | 39, 72 and 111 in the worst of three runs | **missed** |
| Full load, 9 brokers | Worst second under 25 | 24.1 in the worst of three runs | met, narrowly |
| | p99 under 10, change p99 under 25 | 18 and 147 | **missed** |
| | At most 8 cores | 6.8 | met |
| | At most 600 bytes for each copy of a subscription | At b399aeb: 430 after a minute and 477 after 30, beside a fixed 167 MiB in each broker ([method](memory.md#the-result)); 870 with that counted in | met |
| 30,000 connections | Nothing wrong | Nothing wrong at five rates, the full one among them | met |
| | The highest rate with a worst second under 25 | About 22,000 events/s on a quiet host: 22, 25 and 26 in three runs at b399aeb (`connection-each.tsv`). On a disturbed one, none: 54 at 20,000 events/s, 61 at 30,000, 82 at 50,000, 127 at 100,000 and 688 at the full rate. The host withheld 118 s | **missed** |
| Loading 2M subscriptions | Under 10 s | 2.4 to 4.1 s; up to 6.1 over 30,000 connections | met |
| The index alone | 15 times hash-then-scan | 21 times, 0.85 µs an event | met |
| | 2 µs a change | 1.3 µs; 1.9 to 2.0 as an edge does it | met |
| | No operation over 1 ms | 0.95 ms of CPU time. One growth run had 1.4 ms by the clock, and at an earlier commit adding a set of 10,000 members took 2 | met on Tidewater |
| Growth from 20,000 to 2M filters | At most 4x, on five shapes | One event at a time, 1.6x to 3.1x. In groups, as brokers match: 1.6x to 2.5x on four, 4.04x on three ranges | **missed**, narrowly |
| Routing at 80 brokers | At most 2.5 pulled for each wanted, at 0.3 updates a change | 1.50 at 0.299 in the main job ([the policies](../docs/plots/summary-policies.svg)) | met, narrowly |
| | 0.05 updates between sites | 0.022 to 0.031 there, summed over the three lanes | met |
| 300 brokers at a tenth of the load | Nothing wrong; bounded links; idle under 1% of a core | Nothing wrong, p99 22, on 20 cores; at most 34 links. Idle, at 147205c: 0.51% at the median, 0.90% at most | met |
| Failover, 9 brokers at a tenth of the load | 500 after SIGKILL, 1,500 after silence | At 147205c: 147-232 and 954-1,052, in four runs each | met |
| The reference trace, 9 brokers, 10 s | As the main job | Nothing wrong; p99 19, worst second 22, change p99 160, 7.3 cores | p99 and changes **missed** |
| [Other shapes](shapes.md), 9 brokers, 10 s | Fast too | Worst seconds: gauges 119, payments 180, telemetry 6,160 (344 on 80 brokers), rides 9,175 (106 at half size), logs 11,272, listings 13,876 (147 at half size). Adverts was stopped 64 s behind (2,687 at a fifth of the events). Nothing wrong, with 15 sessions or fewer audited | **missed** |
| Against ActiveMQ, events for each broker core | 5,000 times | At 147205c: 1,800 to 3,000 times ([journal](rivals.md)) | **missed** |
| Against NATS | 20 times | At 147205c: 34 to 42 times | met |
| 30 minutes at full load | Memory, disk, summaries and latency flat | At b399aeb, on 9 brokers on a like machine (Intel Xeon) that had other work for the first 5 minutes ([plot](../docs/plots/soak.svg)): nothing wrong in 18.6 billion deliveries. Memory went from 3,148 MiB after a minute to 3,320; disk stayed at about 3.8 GiB; summaries fell from 2.1M entries to 1.5M. p99 was 20, with no trend. The worst second was the first, 172; from minute 6 on, 16 seconds of 1,440 were over 25, the worst at 65 | met, with memory up 5% |

### Trouble, on 80 brokers

All at full load. Nothing was wrong in any that finished. **None keeps its worst second under 25 ms**, since the plain load's
bursts do not. So the second in which the trouble begins, which has no burst, is given too.

| Scenario | That second | p99 of the run | Worst second | |
|---|---|---|---|---|
| A broad filter with a symbol is removed / narrowed / flaps, on one broker | 22 / 18 / 16 | 27 / 25 / 21 | 45 / 30 / 26 | That second: met. Too small to show in the cluster's summaries, so the time to tighten was not seen |
| The same with no symbol, on every broker | 19 / 17 / 17 | 26 / 26 / 22 | 34 / 36 / 31 | Met. Summary updates are level again 5 to 9 s after the last change; at most 1.54 events are pulled for each wanted |
| That removal under exact covering, at 147205c | | | Never finished | Deliveries were 77 s behind when it was stopped |
| Races at filters' edges | | 24 | 29 | Met: 10,969 races checked |
| A quiet symbol takes a third of the feed | 17 | 25 | 36 | **Missed** |
| A firm remakes all its filters | 17 | 22 | 28 | **Missed** |
| Mean fan-out of 100 | | 270 | 451 | **Missed**: 50M deliveries a second saturate the machine |
| 1% stop reading for 10 s (the others' figures) | 17 | 27 | 43 | **Missed.** The slow ones then got everything |
| SIGKILL of the busiest broker | 25 | 21 | 34 | Met: the longest delay was 234, of 500 allowed |
| Every broker is killed, and started 5 s later, at 147205c | | | 24,642 | All had caught up 21 s after the restarts, under load |

## Against the baseline

Alternating runs at full load, three each. The [baseline](baseline.md) is the first commit that did
the job, before security, STOMP and monitoring. Its runs are 8 s long and use its own generator; the others are the 60 s
runs above.

| | p99, baseline | 752ddd2 | Worst second, baseline | 752ddd2 | Cores, baseline | 752ddd2 |
|---|---|---|---|---|---|---|
| 9 brokers | 254-336 | 17-20 | 295-467 | 31-53 | 9.4 | 6.0-6.8 |
| 80 brokers | 1,311-2,228 | 26-32 | 1,573-2,884 | 37-54 | 19-21 | 13.5-14.0 |

The price is latency under light load, from the rests, and more fixed memory. Earlier commits' runs are in
`bench/results/one-machine.tsv` and `full-load-2ca88c5.tsv`.

![The worst second of each run](../docs/plots/against-baseline.svg)

## What TLS costs

At full load on 9 brokers at 752ddd2, medians of three alternating runs of 8 s (`bench/results/tls_cost.txt`): brokers take 8.0
cores instead of 5.9, and clients 25% more. p99 goes from 16 to 30, so **with TLS 9 brokers miss the limit too.**

## Earlier runs that are only in the history

Commit `f2fc6e7` has some raw results that no document cited, and that were then removed: the scenarios at `179a9a1`
(`bench/results/load/`), the cost of TLS from `3496e0d` to `9f0c165`, and two series of disk use during 30-minute runs.

## The results as published with version 0.1.0

Only the first two rows include the wait for the lease. The others are from earlier builds. Times are in milliseconds, and TLS is off unless a row says otherwise.

| Load | Brokers | Runs | p50 | p99 | Worst second | Longest | Change p99 | Cores |
|---|--:|---|--:|--:|--:|--:|--:|--:|
| **On one machine** | | | | | | | | |
| [Tidewater](bugs/README.md#what-the-fixes-cost-together) | 9 | 6 of 15 s | 13-19 | 65-111 | | | 123-201 | 6.5-7.5 |
| [Tidewater with TLS](bugs/README.md#what-the-fixes-cost-together) | 9 | 6 of 15 s | 17-44 | 109-217 | | | 188-377 | 8.5-8.9 |
| [Tidewater, before that wait](bugs/README.md#what-the-fixes-cost-together) | 9 | 3 of 15 s | 10 | 19-20 | | | 129-135 | 6.4-6.5 |
| [Tidewater with TLS, before that wait](bugs/README.md#what-the-fixes-cost-together) | 9 | 3 of 15 s | 12-13 | 52-72 | | | 160-164 | 8.7-9.2 |
| [Tidewater, before the later fixes](bugs/README.md#what-the-fixes-cost-together) | 9 | 3 of 20 s | 10-11 | 19-20 | 24-27 | 42-51 | 143-152 | 6.8-7.0 |
| [Tidewater, before delivery waited for both disks](../bench/results/half-failures-cost.tsv) | 9 | 5 of 30 s | 8.5-12 | 15-31 | 20-47 | 38-84 | 109-172 | 5.9-6.7 |
| [Tidewater with TLS, on an earlier build and another machine](../bench/results/tls_cost.txt) | 9 | 3 of 8 s | 9.2-9.7 | 30 | | | 152-164 | 7.7-8.0 |
| [Tidewater](../bench/results/full-load.tsv) | 80 | 3 of 60 s | 10-16 | 21-39 | 27-72 | 60-122 | 70-111 | 12.9-13.5 |
| [Tidewater, with the busiest broker killed][targets] | 80 | 60 s | 10 | 21 | 34 | 234 | 72 | 13.6 |
| [Tidewater, with a connection for each subscriber][targets] | 80 | 10 s | 143 | 557 | 688 | 1,522 | 1,180 | 18.3 |
| [Tidewater, with 100 deliveries for each event][targets] | 80 | 15 s | 24 | 270 | 451 | 1,340 | 655 | 15.6 |
| [A tenth of Tidewater][targets] | 300 | 10 s | 12 | 22 | 23 | 39 | 63 | 20.0 |
| [`gauges`][targets] | 9 | 10 s | 10 | 88 | 119 | 208 | 262 | 7.8 |
| [`payments`][targets] | 9 | 10 s | 11 | 121 | 180 | 262 | 287 | 8.8 |
| [`telemetry`][targets] | 9 | 10 s | 229 | 4,719 | 6,160 | 6,356 | 9,175 | 10.2 |
| [`rides`][targets] | 9 | 10 s | 1,573 | 8,389 | 9,175 | 9,660 | 12,845 | 9.5 |
| [`logs`][targets] | 9 | 10 s | 1,081 | 9,699 | 11,272 | 11,575 | 14,680 | 9.8 |
| [`listings`][targets] | 9 | 10 s | 1,933 | 11,272 | 13,876 | 13,876 | 17,826 | 10.0 |
| [`adverts`][targets] | 9 | Stopped 64 s behind | | | | | | |
| **On 80 machines in three sites** | | | | | | | | |
| [Nearly idle](../bench/results/field/floor-2.json) | 80 | 30 s | 6 | 15 | 25 | 79 | 41 | 1.7 |
| [Tidewater][field] | 80 | 3 of 180 s | 15 | 32-35 | 72-102 | 147-234 | 96-100 | 10.5-10.7 |
| **On a slower set of 80 machines** | | | | | | | | |
| [Nearly idle](../bench/results/field/floor.json) | 80 | 60 s | 9 | 22 | 32 | 87 | 49 | 2.0 |
| [Tidewater](../bench/results/field/growth-80.json) | 80 | 60 s | 18 | 43 | 111 | 200 | 119 | 11.3 |
| [Tidewater, with a connection for each subscriber](../bench/results/field/connections.json) | 80 | 60 s | 37 | 104 | 172 | 652 | 242 | 19.9 |
| [Tidewater, with four times the events and changes](../bench/results/field/headroom-4x.json) | 80 | 60 s | 29 | 279 | 573 | 1,145 | 655 | 18.7 |
| [Tidewater, with one broker losing power][field] | 80 | 4 of 60 s | 18-20 | 42-49 | 606-901 | 1,274-1,418 | 119-541 | 10.6-11.2 |
| [Tidewater, with all brokers losing power for 5 s](../bench/results/field/power-everywhere.json) | 80 | 80 s | 21 | 15,466 | 17,826 | 18,964 | 19,923 | 10.9 |

[targets]: ../bench/results/every-target.tsv
[field]: ../bench/results/field/README.md

The failover targets are that no delivery takes over 500 ms after a broker's process is killed, or over 1,500 ms after its machine falls
silent. Both were met, the second narrowly. Two further targets, a p99 under 10 ms and
changes acknowledged within 25 ms, are missed at full load. Changes are slow because a broker lets them wait during a burst, so that
events need not.

**Correctness** is checked in every run. Each delivery is checked for duplicates, order and a matching filter. The search for missing
events covers a sample of the sessions: usually 2%, and only 15 sessions for the loads other than Tidewater. It covered all 30,000 in
one Tidewater run of 80 brokers on one machine, and in one of the three on 80 machines. No run that finished found an error.

**One machine** is a virtual machine with 32 hardware threads, which the brokers share with the load generator. Its host runs other
virtual machines too, and the runs of 80 brokers were slower when they took more of its time.

**80 machines** are virtual machines of 2 cores, with 3 more for etcd and 24 for the load generator. The round trips between the sites
are 2, 16 and 18 ms, and the MTU is 60,000. Every packet passes through a tunnel in user space on the broker's own cores, so these machines
are slower than a data centre's. The "nearly idle" rows, at a five-hundredth of the load, show how much. The load machines' clocks
were known to agree only to within 9 to 12 ms.
