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
