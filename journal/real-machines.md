# Real machines

**Status: a record of three rounds of measurements, from commit `47388a1` to `c25208c`.** It tells what broke on clusters of
virtual machines. "Floor" here means the p99 of a nearly idle cluster.

There were three rounds. The runs of the first are in [first-round](../bench/results/field/first-round/README.md), those of
[the second](#the-second-round) in [second-round](../bench/results/field/second-round/README.md), and those of
[the third](#the-third-round) in [bench/results/field](../bench/results/field/README.md), with their figures in
[measurements-on-80-machines.md](measurements-on-80-machines.md). Mostly one run of each: like runs differ by tens of percent.

## 9 brokers: the machines are the floor

A fifth of the load gave a p99 of 110 to 160 ms. Three wrong guesses:

- **BBR's pacing.** CUBIC gave 111 and 135 ms against 147. Within the noise; CUBIC was kept, being Debian's default.
- **Waking halted virtual processors.** Idle-class loops that kept them running gave 160 ms (`small-spin`).
- **The broker sharing a core with the tunnel.** Pinning it, later, gave 143 ms against 121 (`try-5`, `try-4`).

A bare UDP echo then showed a p99 of up to 13 ms for one round trip inside a site, and an event makes six hops. A profile
of a relay showed the tunnel using as much as the broker, before counting the kernel's threads.

## 80 brokers: packets cost more than bytes

The first run had a p99 of 9 s, because one relay had turns of 200 to 400 ms and fell behind. With slower ticks it was
737 ms, and with the next commit measured (snapshots in parts, paced writes) 160 ms. Then, for 15 or 20 s each:

| Run | Streams, lanes | Turn pace | p50 | p99 | Packets/s from the median broker |
|---|---|--:|--:|--:|--:|
| `try-3` | 24, 6 | 1 ms | 47 | 160 | 11,200 |
| `try-4` | 24, 6 | 3 ms, and slower ticks | 36 | 121 | 5,100 |
| `try-6` | 12, 12 | 2 ms | 58 | 344 | 11,400 |
| `try-7` | 12, 6 | 2 ms | 46 | 1,016 | 7,800 |

Relays send the most, so twice the lanes looked the obvious cure. It cut their bytes by a third and did not help the
median, as every edge had twice the links. Slower turns help here, but would only add delay on an ordinary network, so no
default was changed. The pace of writes to clients became a setting, `client_pace_us`: 375 connections every 4 ms would
be five times the packets that any of these machines sent.

The program also failed to start once. It had come to link Boost's JSON library dynamically, which only a machine without
the build's packages could show.

## Faults: catching up is the weak part

Takeovers took a few tenths of a second and nothing was lost. But sessions that moved waited for up to 17 s.

1. **A replay began unfiltered**, for up to 3 MB of each of 24 streams. A recorder, which wants a twentieth of the feed,
   was sent all of it, overflowed its hold meanwhile, and began again. A small summary now goes with the request.
2. **Each replay read the log by itself.** After a power loss everywhere, about three cohorts on each of 80 edges had
   every primary match the same range again and again. Deliveries ran at 1 or 2% of their usual rate, and the run was
   abandoned after 105 s of that, so it has no verdict and no result file. Replays now gather into convoys that share a
   reading, and the rate rose about tenfold.
3. **Small cohorts cost as much as large ones**, since past 1,500 filters they use the edge's whole summary. While
   sessions are still joining, only one now runs at a time. The rate under load rose to about a third of the usual.
4. **A relay skipped a congested child batch by batch**, which is the likely cause of 7,334 gaps at twice the load, each
   a round trip to repair. It now skips until the link has half drained. That case was not run again.

With these, and holds that grow after an overflow, the longest delay after a primary's power loss fell from 7.8 to 2.6 s.

**Power loss everywhere is not cured.** The last session was level after 134 s with the first two changes, and 143 s with
all four, and only because the load stopped. Two things stand out:

- Every edge replays straight from the primaries, so each sends its range 80 times over, and its link is full at about
  80 MB/s. Live events avoid this by way of relays. Replays after a common outage should too.
- The runs logged 85,004 and 142,887 repaired gaps, up to 700 a second on one edge. We guessed at congested relays, but
  change 4 did not help. The other suspect, unproven, is a lane with two parents after a staggered restart: every batch
  from the parent that lags in fences counts as a gap.

Both were [taken up later](catching-up.md). That suspect was half right.

Also open: a stream whose disk is full refuses publishes rather than moving, and we did not find why 17 of the 24
load machines took from 47 to 142 s to recover from the two-way cut.

## 1,000 machines

Not run. The request for them failed after 20 minutes, and neither a smaller size nor an MTU of 1,500 was tried after it.
So two tiers of relays, and etcd under 800 brokers, are untested on real machines. One rehearsal at 9 brokers, made only
to take a profile, also has no result file.

## The second round

After [beats](beats.md), cheaper [changes](changes.md) and the new [catching up](catching-up.md), p99 at 80 brokers fell
from 139 to 65 ms and cores from 22 to 15. The floor was 27 ms both times. Three times the load is now kept up with for 10 s,
where twice was not. A power loss everywhere repairs 352 gaps rather than 143,000, and subscribers catch up while the load runs.

**12 machines.** Nothing broke, at either MTU. The systemd unit ran under systemd itself, booted in private namespaces: it
came up healthy, was restarted after a SIGKILL, and stopped cleanly.

**204 machines.** Two tiers of relays worked at the first attempt. With 30,000 connections two things gave way:

- The one-core load machines, with 770 connections and about 10,000 packets a second each, fell behind from the first
  second, before any fault. The run of 30 s was stopped after 100, with deliveries up to 90 s late. The checks on arrival
  that we read had found nothing, but the audit did not finish, so there is no verdict and no result file.
- While the sessions were being named, the one-core etcd members were saturated. Brokers logged `etcd_unreachable` 286
  times, and a member saw four leaders. With two cores each, at 78 brokers, the same sessions loaded in 4.6 s.

**1,000 machines.** The request to grow the 204 had not been met after 28 minutes, and those were lost with it. Hence the
short runs at 80 brokers, and the first row once. etcd under 800 brokers is still untested.

**80 brokers.**

| Run | Settings | p50 | p99 | Change p99 | Cores |
|---|---|--:|--:|--:|--:|
| `full-1` | Defaults: 12 streams in 3 lanes | 23 | 65 | 156 | 14.9 |
| `six-lanes` | 24 streams in 6 lanes | 22 | 55 | 143 | 17.2 |
| `slow-paces` | Every pace twice as slow | 26 | 51 | 123 | 12.5 |

The last two ran once, for 15 s, so their p99s are weak evidence. Slow paces save CPU where packets are this dear, and cost
about 2 ms on the median. No default was changed.

- **Two clusters at the same addresses.** Three times we started an empty cluster while the last was still stopping. New
  brokers installed snapshots from old ones, and the cluster never became healthy, so no load ran. These were the first
  tries of `six-lanes`, `slow-paces` and the power loss everywhere. In the third, the fault came while the cluster was idle
  and stuck. It formed after the restart, and its load is `full-after-restart`. Since these runs the roster has a random
  identity, which peers compare as they greet (`tests/sim/stories/identity_test.cpp`).
- **A relay's loss delays events for 3.3 s**, where other losses take 1.3. We suspect that with three lanes the borrowed
  relay carries twice its load, on a machine that is already full, while its new children repair their gaps. Not proven.
- **After the two-way cut, two relays took 64 s to reach the far site again.** The machines' own network was reported broken
  for several of them from then on, one of these relays among them, but we cannot show that it was the cause for both. The
  next cluster, for 30,000 connections, never formed on it and ran no load. Later runs leave out two machines.
  After the one-way cut the network was again reported broken for a few machines, yet all were level in 20 s.

## The third round

Every row at 80 brokers was run at its full length, and each fault on a fresh cluster. p99 at full load fell from 65 to
32-35 ms and cores from 14.9 to 10.6. **Part of that is the machines**: their floor was 15 ms this time, against 27. On the
set whose floor was 22 ms, p99 was 43. Four times the load is now carried for a minute, and a power loss everywhere is made
good in 24 s rather than 48.

- **Both open questions above** are in [failover.md](failover.md). The relay's loss was ours, and is mended. The slow links
  seem to have been the network's, and did not come again.
- **Faults are harsher than before.** A machine is now cut off before it loses power. Earlier, it answered with resets.
- **After a cut, catching up takes about 35 s**, though links return in one. The streams that were cut run at a little
  under three times their live rate meanwhile. We did not find what holds it to that.
- **During a cut, a few links inside the far site closed**, and were made again when next wanted. They look like idle links
  being let go. We did not follow that up.
- **The bursts do not explain the miss.** The median second's p99 is 31 ms, twice the floor, and no second is under 25. The
  rest of a machine, mostly its tunnels, uses three to four times the broker's own processor time.

Two tries on 16 brokers ran no load, both through mistakes in starting them: one began while the last cluster's etcd was still
up, and the other had a malformed inventory. Every run at 80 brokers finished. 1,000 machines were not asked for again.
