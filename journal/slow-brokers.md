# A broker that is slow, but not dead

**Status: stands.** Each broker compares its own waits with its peers', for a processor and for its disk. One that is far worse for a few
seconds says so in its heartbeats, and its roles leave by the moves that [a slow disk](slow-disks.md) already causes.

## The problem

At a fifth of Tidewater on nine brokers, a killed broker cost 78 ms. One that shared its core with a busy program kept its stream, and the
p99 reached 28 s. Changes in every site wait for that stream. Its turns took 350 to 600 ms, so its heartbeats mostly came in time, and when
they did not, a link of three seconds was enough to get its roles back. Flushes of 150 ms are under `slow_disk`, and held the p99 at 319 ms
for good. `weir status` exited 0. [On 80 machines](time-on-80-machines.md), one starved primary set the whole cluster's p99.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Shorter limits on silence and on a flush | They move everything in a general overload: see [the false alarms](failure-detection.md#false-alarms) |
| Peers time a broker's fences | They cannot tell it from its link or from its own parent, and each would reach its own verdict |
| The length of turns | The busiest broker has the longest, and its work would follow its roles from broker to broker |
| The kernel's count of time in the run queue, alone | It misses a process that is stopped, and a virtual machine whose host takes its time |
| Time in which a turn was due and the broker was not working, against its peers' | Chosen |

## The rules

`PaceMonitor` judges once in each heartbeat. *Usual* is the most that two thirds of the linked peers report. A peer that has given up roles
counts as infinitely slow, so that a role which is too heavy for anybody stops moving once it has been through about a third of them.

| It lags for | If | For |
|---|---|---|
| Its processor | Its waits, weighted by their length, average 22 ms and eight times the usual. Its work is slowed three times as much as is usual, and the usual is under four | 2.1 s |
| Its disk | A flush takes 100 ms and eight times the usual, after taking off two turns. It also takes 20 ms for each megabyte that is unflushed | 2.7 s, since idle peers test their disks every 2 s |

Time without lag counts against that, and one pause counts for at most a quarter. Streams go first, with relay lanes if the cause is the
processor. Session groups go if it lags for a quarter as long again. A log leaves only for a broker with no drawback, and never so that both copies share a
machine. As with a slow disk, the new backup fetches the history afterwards.

Sessions return after 15 s of seeming well (3 s for a disk, which can be tested while idle), and streams half as long later. Each relapse doubles
that, up to 64 times. Nothing returns while the kernel still shows the idle broker slowed threefold.

**Clocks.** Heartbeats carry the time of day. Delay can only make a sender seem behind, so each end measures the other's lead and tells it. Both bounds
are then certain, however long the queue. A broker warns if the median over its peers is a second or more.

## Measurements

The load above, with one stream's primary left a fifteenth of a core for 40 s. The machine had a load average of 95 to 250 on 32 cores, so these show
behaviour and not speed. Each row is one run.

| Rules | The p99 of each second from the fault on, in ms |
|---|---|
| The first, with a least wait of 44 ms | 250, 238, 270, 475, 819, 442, then 17 to 104 |
| 22 ms | 197, 918, 1,212, 967, 541, 950, 459, then about 80, **and 16,515 once its roles had returned** |
| As built | 197, 233, 770, 672, then 29 to 156 |
| | 209, 238, 319, 369, then 27 to 139 |
| | 160, 201, 160, 377, 483, then 24 to 152 |
| As built, but the broker is killed | 135, then 26 to 143 |

Two more runs gave no figures, since the machine could not carry the load: one was already sinking at the fault, and one did not end in time.
In the simulator a starved broker, or one with flushes of 150 ms, delays nobody after 5 s.

**Not shown on real processes:** the latency after a slow disk has been left, and that after a broker has been stopped for 92 ms in every 100. In one run of
each the right broker was named and its roles left, but the machine was overloaded. The first took 36 s to be named, and the second had a p99 of seconds
afterwards, which was not traced. Nor was the cost at full load measured: it is one reading of the thread's clock in each turn, and about 20 bytes in a heartbeat.

## Wrong guesses

- **That an idle broker's slowdown could be compared with three times its peers'.** The figure stops at six, so beside peers at two it could never
  keep the roles away. They came back to a broker that was still starved, and the relapse went unjudged. A broker that has just been starved is
  now held to fixed limits. That is the second row above.
- That the clock which limits tenants' work would do. Under sanitizers it runs thirty times slower, so every busy broker would have seemed starved.
- That peers' waits alone would show a general overload. An idle broker seldom has a turn due, so it hardly waits. The story in which all are starved alike
  blamed the primary, until the simulator reported a slowdown as the kernel does. In the run that sank, a broker was blamed too, so peers that are slowed fourfold now rule a verdict out.

- **That the time for a flush's bytes could be taken off it.** A slow flush makes the next one large. At 8 MB a second, flushes of 150 ms left 2 to 5 MB unflushed, which excused 40 to 100 ms, so the evidence
  rose and fell and the broker kept its roles for 36 s, or for good. The bytes must now explain the whole time, which is a test of the rate alone.
- That a broker on probation could be compared with twice its peers' slowdown. That was the first wrong guess again: beside peers between three and four, the roles returned to a starved broker. The factor is one and a half.

## A starved broker hangs up

A broker that ran for 3 ms in every 100 cost 8 to 17 s. Its logs showed two causes. Its turns took up to a second, and a verdict needed four of them. It then had to hand each log over,
in several more turns, each behind a backlog of input: one stream left 6.6 s after the verdict.

Now one period may be half of the evidence, and sessions go with the streams if its waits average 350 ms. A broker that gives up its sessions for want of processor time also closes its links and its clients'
connections, once. The others then fail it over without its help, and it comes back with no backlog and no roles. If nobody can take over, that costs a reconnection.

It was normal again after 3.4 and 4.9 s on a quiet machine, and after 1.1 and 5.2 s on two cores of a busy one. In the quickest run it had probably been timed out. An earlier verdict was not tried, since 1.5 s of starvation must move nothing.

## What is left

- A disk that is written at over 25 MB a second is blamed only if its flushes take over `slow_disk`.
- A broker with half the time that it needs is not slowed threefold, and keeps its roles. So does one whose workers are starved while its loop is not.
- A broker that restarts forgets its probation.
- If all have the same small quota of processor time, the busiest can be taken for starved.
