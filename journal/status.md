# What `weir status` proves

**Status: stands.** `weir status` has each broker test itself when asked, so that exit code 0 means that the cluster works
now and can survive one failure.

## The problem

Status asked each broker what it held, and exited 0 if every log had two settled copies. That is a belief about the past. It
stayed true through a hung disk that held a site's publishes for 40 s (the attack `hung-disk`), through a broken link that held
deliveries for 30 s (`one-broken-link`), and with an etcd member dead. Scripts take 0 as leave to kill the next process.

## The options

Only the last was built, so the others have reasons and no numbers.

| Option | For and against |
|---|---|
| A finding for each known fault | It names the cause well, and misses the next fault |
| Watch the age of work that is waiting | It costs nothing, but an idle cluster with a hung disk has no such work |
| Status publishes and subscribes, as a client | The most general, but it needs a name on every stream and a session on every broker, writes to etcd for each, and cannot say why it waits |
| Brokers test themselves on a timer | The answer is as old as the timer, and idle brokers stop being idle |
| **Brokers test themselves when asked** | The answer is newer than the question, it costs nothing until someone asks, and each test knows what it waits for |

[The tests are listed](../docs/monitoring.md#what-weir-status-checks) for operators. Some choices within them:

- **No entry goes into a stream.** That was the first plan. But an entry moves every edge's position, so each look would put absent
  sessions further behind, and would be kept on disk for them. A stream shows instead that what it holds is saved and that its
  backup answers, and each of its two brokers writes a record of its own. Session groups do get an empty entry, which is trimmed at once.
- **A fence stands for deliveries.** Its marker is placed at each stream's committed position and comes behind the events, so no
  separate comparison of cursors, with a threshold to tune, is needed.
- **An etcd member must commit.** It answers its status request from memory, and may serve reads while its disk hangs. A swap that is
  bound to fail goes through the log and adds no revision. Only about three brokers send those. The rest read one absent key.
- **The roster comes from the first broker's memory**, and is checked against the fresh reads of those three. It used to be read from
  etcd first, so with etcd down status said "no roster" and nothing else.
- **Risks are kept apart from problems.** Both make status exit 1. Had they been one list, `weir drain --retire` would have waited for
  ever on a machine that died together with its etcd member.
- **Two brokers, or one etcd member, is a warning.** No failure is safe there, but the operator chose that, and nothing would ever
  make status exit 0.
- **The time-out went from 2 s to 7 s.** At a round trip of 1 s a fence takes up to 2 s, and may have to wait for an earlier one. It was
  9 s at first, with one look that always waited up to 6 s, and a second such look if the roster had changed. That is too near the 10 s
  after which scripts give up, and slow for those that poll while a broker is dead. Now the checks get 1 s, and 5 s more only if every
  broker has answered, since otherwise the verdict is already known.
- **The queues of changes are tested with a marker**, a session that has already ended, which every queue skips. That adds nothing to
  the way of a real change.

## A wrong guess

A fence was thought to cover all deliveries. The simulator's new check, that clients are answered whenever status says healthy, failed
seeds 916 and 4604 of the first 15,000. In 916, sessions had failed over and their replay could not reach a stream's primary, while live
events and fences flowed through a relay. Replays are now tested too, and both seeds pass.

## What was measured

With the health check's findings left out of the reports, 75 of 1,000 seeds fail with "status says healthy, but there is no answer",
and so do 7 of the 12 `Status` stories. All 10 tests in `tests/end_to_end/status_test.py` fail on `ec4b7d1`. The attacks `hung-disk` and
`one-broken-link`, with their faults still unmended, now both end with "status healthy: False".

The rest was on one machine with 32 cores and a load average of 140 to 175. Each was run once, with a look every 200 ms, or as soon as
the last had ended.

| Cluster | Looks | Unhealthy | Median, longest | Cores of all brokers: idle, polled | Of etcd |
|---|---|---|---|---|---|
| 9 brokers, idle, `ec4b7d1` | 50 | 0 | 33, 76 ms | 0.014, 0.030 | 0.040, 0.049 |
| 9 brokers, idle | 50 | 0 | 60, 100 ms | 0.011, 0.092 | 0.040, 0.183 |
| 120 brokers, idle, `ec4b7d1` | 50 | 0 | 83, 129 ms | 0.41, 0.59 | 0.12, 0.12 |
| 120 brokers, idle | 33 | 0 | 274, 478 ms | 0.42, 1.18 | 0.13, 0.41 |
| 9 brokers, `weir bench --scale 0.1` | 219 | 0 | 72, 988 ms | | |

With the shorter waits, on three brokers and once each, status took 0.04 s when healthy, 1.0 s with one or two brokers dead, and 7.0 s
with one frozen, whether or not that was the one asked. It exited 0 with a site 1,007 ms away under TLS (the attack `long-path`).

A look costs each broker about 2 ms of processor time. Between looks the check costs two tests of a flag in each turn, and a replay
notes the time of each batch. Full load and 800 brokers were not tried.

## What it does not see

- A stall within one session, or among sessions whose filters are still being loaded after they opened.
- An etcd member that the brokers are not configured with, or one that only brokers other than the three testers cannot reach.

## The two checkers

Both [seeds](bugs-found-by-simulation.md#two-seeds-that-the-checkers-get-wrong) were reproduced at `9b37bfd`, and the new checkers were
then applied to that commit. Both pass there, and the trace of 124733 is unchanged up to the old verdict, repeat included.

**158478** had no verdict after 240 s of processor time, and now passes in 0.1 s. Looking later would have cured that seed, but a real
loss in such a run would still have ended in a time-out and not a complaint. So the search was mended: it skips every explanation that
differs from a refuted one only in other subscriptions. No rule changed. The exhaustive search is kept as its twin, and the two agree on
20,000 random histories, both sound and forged.

**124733** is a real repeat. The limit cannot be removed for free: an event that is delivered from one disk can be lost with that disk,
and only waiting for the second flush prevents it. So the checker's excuse was redrawn. It used to ask for any two crashes and a damaged
disk while the event was in flight, and for an acknowledgement after the close. The last is not what decides the matter, since an edge
may close a session short of an event that has been acknowledged. The simulator now records when a publisher sends an event again,
which it does only if the log lacks it. The excuse needs all of these:

- The event was sent again.
- Before that, two different brokers crashed, and as many different disks were damaged as the event had to be on. The simulator
  looks at each disk just before it damages it, and counts it only if the event was really there.
- No earlier process of the session was excused for that event, unless this one had it before it was sent again.

A first version went by time and not by what the disk held: the subscriber had to have the event before it was sent again. That would
have convicted a slow subscriber which read the lost copy later, and it excused events that the damaged disk had never held.

The promises allow a reordering in the same case, which the checker had not excused at all. It now does, between two processes only, if
both events were sent again after such faults and the later one had been received before that. Two stories, `TrapOfALostDisk.*`, bring
about the repeat and the reordering, and show that the checkers convict without the lost disk. Forged histories take away each condition
in turn. The story about a power cut imitates unflushed writes by rolling disks back, so it now says that those were not lost disks. It
still fails if events are delivered before any flush.

## The long run

Of seeds 1 to 200,000, one failed, and it was the system's fault. In 30914 both holders of a session group were trusted and neither
led. Each invited the same third broker, and each invitation undid the other's snapshot, for ever. Status would have exited 1. A broken
link between two holders brings about the same contest, and it is mended with that: the third broker stays with one source for a time that
doubles. With that rule switched on in the middle of the contest, the group had a primary about 0.1 s later, and the seed passed.

Status was tested against a lasting fault 89,924 times in that run, and raised no false alarm at the end of any seed. The four planted
bugs are still caught. A secure audit (seed 366402) passed with its four new forgeries, and so did the referee with every fault (656540).

## What it found once there was a budget for disk space

Two of 3,000 seeds ended with status saying that an idle cluster refused publishes, and it was right. A log wrote a new snapshot only to
free 64 times its size, so the entries that an old snapshot kept alive could fill a small `retention_bytes`. Publishes and changes were then
refused, nothing more was written, and the snapshot never became due. A log now also writes one if that frees segments beyond the budget.

## The rules as built

These are the exact rules and thresholds at version 0.1.0.

| Each broker proves that | Or status says, for example |
|---|---|
| its disk flushes a new record | `a2: its disk does not finish a write` |
| every log that it leads has all its entries on both disks, and the backup answers | `a1: writes to stream-0 are waiting for the disk of the backup a2` |
| a new fence passes, which comes behind every committed event of every stream | `b2: deliveries and changes are waiting for stream-0: nothing new arrives from the relay b1`, and `b1: it cannot relay stream-0: it has no link to the primary a1` |
| changes of filter get through its queues | `b2: changes of filter are waiting in its queues` |
| sessions that are catching up are being sent their replays | `b2: sessions that are catching up are waiting for stream-0: nothing arrives from a1` |
| etcd answers it | `c3: it gets no answer from this cluster's etcd, so failover and new names wait` |
| it is linked to two other brokers | `a1: it has no third broker to fail over to: it cannot reach b1` |

A broker also reports it if its STOMP gateway has needed another broker for six seconds and reached it by
[no path](../docs/deploying.md#broken-links-and-long-paths):
`a2: its STOMP clients are waiting for the broker at 10.0.1.1:7400, which it cannot reach directly or through another`, followed
by the last reason. If no broker at all answers the gateway, the address is that of its own broker.

The first broker of each site (the first three, if there is one site) also reads the membership afresh and tests every etcd member
that it is configured with, so the operator's machine needs no access to etcd. A member must answer, have a leader, raise no
alarm, and commit a transaction, which changes nothing. A member that lags cannot commit it.

A healthy cluster answers as soon as its slowest fence has passed. A check that is late is given six seconds before it counts as a
stall, which is enough for sites that are a second apart. If a broker refuses the connection, the answer is certain, and the
others are given only one second. A broker that is frozen, or whose machine is off, counts as down after seven seconds.
`--timeout` sets those seven seconds, and scales the others. Beyond 512 brokers, they are asked 512 at a time, and each round may
take that long.

Polling is safe. A broker runs one check at a time for all who ask, and spaces its checks by a millisecond for each broker in the
cluster.

`weir top`, the console, `/status` and `/metrics` begin the same checks but do not wait for them. They report a check that is six
seconds overdue, and etcd's members as last tested, so they may be one poll behind. `weir_problems` counts the problems at a
broker, and `weir_risks` counts the reasons that it has found why the next failure is not safe. `/readyz`, and so `weir up`, asks
only whether a broker takes traffic.

| Kind | Exit | What it finds |
|---|---|---|
| **Problem**: something is down or held up | 1 | A broker is down or not ready. A log lacks two complete copies. A disk hangs or is very slow. Writes, deliveries, changes or replays are waiting, and for what. A stream refuses publishes. A [broken link](../docs/deploying.md#broken-links-and-long-paths) has no way round it, for a broker or for its STOMP clients. etcd does not answer a broker |
| **Risk**: work goes on, but one more failure is not safe | 1 | An etcd member is dead, lags, has no leader or raises an alarm. A broker reaches too few others to replace a partner, or too few have room, or a log would fit nowhere. The [witnesses](../docs/runbooks.md#too-few-witnesses-answer) are fewer, or less well spread, than they could be. Both copies of a log are on one host, although there are others |
| **Warning**: nothing is wrong yet, or you chose it | 0 | There are only two brokers, fewer than three etcd members, or one host. A disk is nearly full, or was very slow a moment ago. No broker has room for a copy that ought to move. Absent sessions are using up the [room for events](../docs/deploying.md#retention). A broken link has a way round it, or is not needed |

With `--json`, problems and risks are both under `problems`. `weir drain` waits for problems at other brokers, but not for risks,
so that a machine that died with its etcd member can be retired. A slow or absent client makes status exit 1 only once its events have used up the room for a failover.
