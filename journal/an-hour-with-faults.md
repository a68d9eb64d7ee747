# An hour with faults, and the upgrade of a loaded cluster

**Status: record.** It led to one change: the replay groups of a takeover may now merge.

The target was an hour at half of Tidewater with faults, in which memory, disk and latency do not drift. **That is missed.** On nine cores,
three runs at half of Tidewater fell minutes behind after a fault. An hour at a quarter of Tidewater held. No run delivered anything wrongly.

## Method

`bench/load/soak` starts six brokers in three sites with TLS and the default settings, and runs `weir bench` as one tenant. The faults take
turns: a broker is killed, paused, cut off, or restarted with an empty folder, and then an etcd member suffers one of those. Each waits until
`weir status` exits 0, which it does even while sessions are behind. Every delivery is checked for repeats, order and its filter, and 1 or 2% of
the sessions are audited for missing events.

The brokers, etcd and the generator shared nine cores of a busy machine of 32, whose load average was 50 to 900. **The data was on a
tmpfs,** so these runs say nothing of a disk's latency. One start on the machine's shared disk stalled in its 45th second, before any fault:
other programs had saturated that disk, and all six brokers logged `disk_became_slow`. It was abandoned without a report.

## Half of Tidewater

That is a million filters, 250,000 events and 75,000 changes a second. The generator took 3.7 cores, and the calm brokers 3.9. A fault came
every two minutes. Each run was interrupted once it was clear that it would not recover.

| Build | Each fault | Ran for | What happened | Deliveries | Longest | Changes refused | Sessions ended |
|---|--:|--:|---|--:|--:|--:|--:|
| a421a258 | 10 s | 503 s | After the second fault, a pause, the broker that returned lost 0.8 s in every second, until it was killed four minutes later | 1.26 billion | 230 s | 3.46M | 387 |
| a421a258 | 3 s | 1,007 s | It recovered from six faults, with a longest delivery of 4.1 s in the first ten minutes. After the seventh, a pause, it fell behind likewise | 2.72 billion | 202 s | 1.33M | 86 |
| With merging | 10 s | 566 s | After the first fault, a broker stayed about 20 s behind, and was level after 150 s. Later faults fell on that backlog | 1.48 billion | 168 s | 3.73M | 0 |

All three counted 0 missing, duplicate, out-of-order, unwanted, late, unlisted and altered deliveries. The reports' examples say that sessions
were ended, and changes refused, with `quota_exceeded` for too many bytes of unanswered changes. Some later changes named a subscription whose
subscribe had been refused. The generator lifts the client's window of changes, so it goes on sending to a broker that is minutes behind. A broker
that was behind grew from 0.6 to as much as 2.6 GiB, and the six folders from 1.8 to 13 GiB.

A trial of 75 s with a fault every 15 s, while compilers took nearly half of the cores, also fell a minute behind, with nothing wrong.

### The waves of a takeover never merged

In the first run, the broker that took its sessions back started five replay groups within a second. Its edge's thread then stayed at 100%, and
each group read at a fifth of the speed at which events came. [Groups merge](one-backlog.md) so that this cannot happen, but those of a takeover were
exempt for life, since they usually end within a moment. When the same broker later came back with an empty folder, its groups were ordinary ones.
They merged, and gained about 5 s in each second.

Such a group may now merge once its fence has passed and it is two heartbeat timeouts old. In the story
`Failover.TheWavesOfATakeoverShareAReplay...`, five waves match 9,038 events in place of 14,715. On real brokers, the third run shows that they merge.

**That was not enough at this load.** All nine cores were busy, and the one group that was left gained very little on the live events. We did not
find out whether more cores would cure that, or whether it is the limit of the edge's one thread. Each build had one run with faults of 10 s, and
they went wrong at different faults, so the runs do not measure the gain.

## A quarter of Tidewater, for an hour

    bench/load/soak OUT --scale 0.25 --gap 60 --check 0.02 --seed 1556227575 --fault-seed 879784

The build was a421a258 with the merging and a fix to `weir up`, so it lacks the later changes of 0.4.0. It had 500,000 filters in 7,500 sessions, and
a fault of 10 s in every minute: twelve of each kind, and twelve of etcd. From its seventh minute it had eight cores.
[The raw figures](../bench/results/load/soak-with-faults.json) have each second's latency.

450 million events and 135 million changes were acknowledged, and none was refused. Of 2.63 billion deliveries, **none was missing, repeated, out of
order, unwanted, late, unlisted or altered,** and no session ended. The audit covered 150 sessions, which were owed 91 million deliveries. Over the
hour, p50 was 12.8 ms and p99 61 ms. No groups needed to merge, so this run does not test that change.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|--:|--:|--:|--:|--:|--:|
| Resident, six brokers, MiB | 2,075 | 2,101 | 2,109 | 2,136 | 2,154 | 2,170 |
| Allocated, MiB | 1,273 | 1,277 | 1,297 | 1,312 | 1,298 | 1,295 |
| Data folders, MiB | 1,062 | 1,062 | 1,062 | 1,062 | 1,062 | 1,062 |
| Open files | 410 | 399 | 393 | 392 | 389 | 385 |
| Resident, three etcd members, MiB | 196 | 198 | 203 | 218 | 219 | 232 |
| A calm second's p99, ms | 34 | 25 | 22 | 24 | 21 | 37 |
| The worst calm second's p99, ms | 197 | 63 | 61 | 56 | 61 | 184 |
| A second's p99 with faults, ms | 35 | 26 | 23 | 26 | 23 | 41 |
| The worst such second's p99, ms | 1,245 | 639 | 705 | 721 | 590 | 1,278 |
| The longest delivery, ms | 1,332 | 746 | 815 | 807 | 676 | 1,415 |
| The machine's load average | 152 | 116 | 100 | 143 | 219 | 738 |

Each figure is a median unless it says otherwise. The 30 s after a fault began count as *with faults*, and the rest as calm.

- **Disk use is flat.** It never passed 1,110 MiB, and etcd's stayed at 372.
- **Resident memory rose by 4.6%, and had not stopped,** while what was allocated was level from the third column on. Restarts hide some growth. The
  broker that ran longest, for 45 minutes, went from 322 to 419 MiB. No broker passed 431. etcd's members grew by 18%.
- **Latency had no trend from minute 10 to 50, but the first and last ten minutes are worse.** In the first, our own builds and tests shared these cores.
  In the last, the rest of the machine was far busier. That is the likely cause, but we did not show it.

| Fault | Longest delivery, median of 12, ms | Worst, ms | Longest until status exited 0 after it, s |
|---|--:|--:|--:|
| A broker is killed | 248 | 415 | 1.4 |
| It is paused | 677 | 1,332 | 0.8 |
| It is cut off | 681 | 1,415 | 0.6 |
| It returns with an empty folder | 221 | 964 | 1.4 |
| An etcd member fails | 87 | 211 | 2.6 |

## Upgrading a loaded cluster of 0.3.0

`bench/load/upgrade` plans a secure cluster of six hosts with 0.3.0, and follows the changelog while clients of 0.3.0 keep running. Those are five
publishers (with a sequence, a key, a standby, a plain name and none), durable and temporary sessions, a screen with leaves, a conflating session and
`weir bench`. Other sessions are absent and owed events. One tenant has an entitlement, and one has been revoked. Each session's events are
compared with what was published.

| | Small | Heavy |
|---|--:|--:|
| The new build | a421a258 | 0.4.0, with its last fixes |
| Filters, and events a second | 10,000 and 3,500 | 400,000 and 110,000 |
| Stored keys, and absent sessions | 5,500 and 12 | 200,500 and 40 |
| Stopping and copying, and then starting, s | 1.5 and 2.1 | 2.2 and 2.4 |
| Deliveries to `weir bench`, and its longest | 87,657 and 4.7 s | 23.5M and 7.7 s |
| Events for the running sessions, the absent ones and a replay | 34,808, 7,453 and 1,865 | 624,138, 445,788 and 33,440 |
| Lost, repeated or out of order | 0 | 0 |
| Checks that held | 38 of 38 | 38 of 38 |

The heavy run had `--seconds 12 --rate 2000 --absent 40 --keys 200000 --scale 0.2`. The checks also show that tenants and sequence numbers are kept, that a
client of 0.2.0 is refused, that `weir restore` takes the old backup and the new one, and that 0.3.0 refuses the new folders but runs again from its backup.

**One sentence of the changelog was untrue.** It said that a new broker that finds an older one waits with its folder untouched. Five new brokers beside one old
one changed their folders. Only a broker that can link with no new one waits, and the changelog now says so. Nothing was lost in that run, nor when one
or three hosts were upgraded while the others still ran.

The first three runs also failed checks through the script's own mistakes. It misnamed a folder, and compared fields of the tenants' list that may change.
In the first, the generator's tenant lacked `public-names`, so it got no deliveries, and that run rests on the other clients alone. STOMP, Java and Python
clients, and `copies=two-sites`, were not part of this check.
