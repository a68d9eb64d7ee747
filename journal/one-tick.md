# One table of waits, and one tick

**Status: stands.** It replaces [linger.md](linger.md), and steps 5 to 7 of [where-the-time-goes.md](where-the-time-goes.md).

## The problem

Eleven `Linger`s and eight other rules decided when bytes moved. Each waited by the square root of a cost that was counted in writes, and two callers squared a duration
to get it back. Each judged for itself whether it was idle, by whether its batches came less often than its own wait.

A broker with few cores multiplied those waits by up to eight, so it was never idle. Three brokers on two cores, with 1,000 events a second, had a p50 of 9 to 10 ms while
three quarters of their processor time was unused.

## The design

- `src/base/waits.h` has every wait as a plain duration.
- One factor multiplies them all. It follows the broker's work, which is counted in frames, events and writes. Under 15,000 a second it is zero, and from 60,000 it is one. The time
  in the run queue and a small share of cores still stretch it, but they now stretch zero while there is little to do.
- The tick makes the streams' entries, sends their probes, and flushes whatever is not an event. A backup flushes events when they come.
- A frame that no event waits for is held until 3 ms after the link's last packet, and so it nearly always leaves with events. Those are fences, summaries' changes, probes, batches
  without events, and the entries and progress of session groups. The bytes of a link keep their order, so to the protocol this is only a slower network.

## What each part gains

Runs of 6 s on 32 virtual cores, with TLS, one for each row. Times are in ms. The edge was that of 6bd1ffa6.

| Load | Build | p50 | Worst second | Change p50, p99 | Cores | Turns; reads, in thousands a second |
|---|---|--:|--:|--:|--:|--:|
| Tidewater on nine | Before, twice | 8.7, 9.2 | 39, 40 | 23, 70; 24, 80 | 14.0, 14.3 | 23; 145 |
| | After | 9.0 | 37 | 31, 70 | 13.3 | 20; 133 |
| On three | Before | 23.6 | 123 | 50, 328 | 9.7 | 3; 67 |
| | After | 17.4 | 78 | 44, 209 | 9.3 | 3; 72 |
| On 80 | Before | 45 | 262 | 270, 754 | 22.8 | 30; 98 |
| | After | 39 | 233 | 193, 492 | 22.4 | 36; 115 |
| A five-hundredth of it, on nine | Before | 2.1 | 5 | 5, 11 | 2.3 | 13; 12 |
| | After | 1.9 | 5 | 5, 9 | 2.2 | 13; 12 |
| 1,000 events a second, on two shared cores | Before | 9.2 | 24 | p99 25 | 0.5 | |
| | After | 1.4 | 25 (p99 7.8) | p99 7 | 1.0 | |

So **the factor** gives the light load its latency, and pays with twice the processor time. **The table** by itself changes little, since its durations are those that the old rule came to.

Seven more runs on nine were spoilt: the host withheld up to two cores, and their p50 was 10 to 20. Two of them compare **held frames** with frames that leave at once, and only their counts are of
use. Without holding, there were 33,000 packets a second between brokers, and 42% of them carried only frames that could have waited. With it there were 18,000, and 11%. In the quiet run it was 1,000 of 31,000.
The price is that a fence takes 9 ms and not 4. Holding is no change of protocol, so it has no Spin model. Half of the simulator's seeds are always busy, and so run it.

## What each row is worth

These runs have transit on a thread of its own. Each row [changed from second to second](../experiments/waits-by-the-second.patch), in an orthogonal design over 16 s with a burst in every second. So each
figure compares eight seconds with eight of the same run. It gives what the change adds to the p50 in ms, and to the cores. The run with nine streams drifted by 3 cores, so its figures are the least sure.

| Row | Nine brokers, nine streams | Nine brokers, three streams | Three brokers |
|---|--:|--:|--:|
| `turn` 0.25 ms, not 0.5 | -0.4, +0.6 | -0.5, +0.6 | -0.7, +0.2 |
| `tick` 1 ms, not 2 | -0.3, +0.6 | -0.5, +0.5 | -0.7, +0.3 |
| `round` 2 ms, not 3 | -0.8, +0.8 | -0.8, +0.7 | -1.1, 0 |
| An edge's `fence` 2 ms, not 4 | -0.5, -0.9 | -0.2, 0 | 0, 0 |
| No held frames | +0.3, +0.4 | 0, +0.3 | 0, +0.1 |
| `opening` 4 ms, not 8 | +0.2, +0.4 | +0.1, +0.1 | 0, -0.1 |
| The mean of the run | 9.0, 13.1 | 8.8, 11.3 | 12.8, 7.3 |

On nine brokers a millisecond costs about a core, whichever wait gives it. So no table has both a p50 of 7 and nine cores. Fences cost nothing that shows, and an edge now sends them every 2 ms, as a relay does.
On 80 brokers, turns twice as far apart saved one core of 19 and added 1.5 ms to 30. No other longer wait saved half a core.

With that build, 1,000 events a second on two cores had a p50 of 1.8 and 1.9, and a p99 of 4.7 and 6.4. A kill delayed events by 182 ms at most, and a freeze by 695.

## The idle cluster

Nine brokers with no load take 0.13 cores. With 1,000 events and 300 changes a second they take 1.9, in 14,000 turns, and the aim was 1. Half of that is in the kernel, and no function of the rest has 1.5%.
Three packets in four are for changes, since a fence must reach both holders of every stream and come back. So only fewer streams or rarer fences would help much, and rarer fences would slow the changes.

## What was not built

| Design | Evidence |
|---|---|
| **A numbered frame to each peer in every tick, whose echo from both holders is the fence** | It was to remove the packets of fences and probes, and holding removes all but 3% with no new protocol. The frames that remain are cheap, since twice as many fences cost nothing above. On an idle cluster fences do have their own packets, but through relays an echo needs as many, 34 for a fence on nine brokers. It would also have each relay depend on a link to every backup |
| **Ticks that all brokers take at the same moment,** with one flush for their own entries and their partners' | [Tried](../experiments/aligned-ticks.patch): a p50 of 8.7 against 9.0, on 13.4 cores against 13.3. That is within the noise, and between machines it would need clocks that agree to a fraction of a tick |
| **One stream for each site** of three brokers | It halves the packets between brokers, and the idle load takes 1.6 cores against 2.2. With one loop, Tidewater had a p50 of 11.0 against 9.0, and `payments` on six 13.6 against 13.1. **With two threads it saves over a core on nine,** as above. But one thread then takes nearly half of the feed and relays all of it. On three brokers that thread is already 52% busy, so twice the load would about fill it, and a cluster keeps its number of streams for life. That was not run. Better would be to keep the streams, and put those of a site on one pair of brokers while they are light |
| **Turns of one thread that leave out the edge** when only transit has news | [Tried](../experiments/half-turns.patch) on a busy machine: the broker's own code took 0.89 and 0.90 of the kernel's time, against 1.07 and 0.94. That is about 5% of an idle cluster's cores, for a second set of rules about what concerns the edge |
| **Events that travel before they are saved** | The backup would tell the relays of its flush, which saves the hop from backup to primary. That hop takes 0.3 ms of 9 here. It costs a packet to every site in each tick, and relays that keep unsaved entries. A prototype gained 1.4 ms, but it read only once in 2 ms and had no relays. This is computed, not built |

## Wrong guesses

- **That a thread's load would tell idle from busy.** An idle broker that acts at once is as busy, at a third of a core, as the transit of a loaded one that batches. A count of events tells them apart,
  and batching does not change it.
- **That a tick should be the only time at which a broker reads and writes.** An event crosses four links, and would wait half a tick on each. The price of a longer `turn` above shows that.
- **That held frames should leave with the tick.** Events for other sites leave when a flush ends, which is between ticks. So the wait runs from the link's last packet.

## An independent check

A model that wrote none of this read the held frames, the probes and the flushes, and found no defect. It then recorded clients on nine brokers of 6a2fbd12 with `linger=10ms` and `idle_work=0`, so that frames were always held, while
brokers were killed, stopped, drained and cut off. None of 9.2M owed events and 459,000 owed leaves was missing, repeated or out of order.
From the 45th second other programs starved the cluster, to under one core for all its processes. One change then waited 251 s, and the cluster needed 65 s to become healthy after the last fault. That was not traced, nor compared with 692bf544.

**It also checked [changes in spare time](changes-in-spare-time.md).** It read the admitter, the fair queue, the spare time, the held progress and the session table's outline, and found no defect.
On four brokers of 7c11fa75 with two threads each, six sessions of one tenant then sent 400 changes each without waiting for answers. A third of the filters were long sets or many patterns.
Meanwhile their broker was killed, stopped or paused. In all four runs every change was acknowledged, and the events of 2,400 probes reached exactly the last filters.
Another tenant's changes at that broker took 79 ms at the median, against 38 before the storm. The machine's load average was 320, so that says little.
