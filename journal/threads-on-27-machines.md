# The redesign on 27 machines

**Status: record.**

## The questions

On one machine the brokers and the load compete for the same processors in every burst. That leaves two questions open.

1. What do copies in two sites add at full load, with round trips of 2, 16 and 18 ms? One machine's p99 is over 25 ms with no distance at all, and varies by more than the 8 ms that are allowed.
2. Does a heavy or skewed load spread onto idle machines? On one machine more relays only add work.

Nine brokers in each site are about the fewest that leave some with no stream or lane, so there are 27, of 4 cores each, and 9 load machines.

## The machines

They were virtual machines on shared AMD EPYC hosts, with an MTU of 60,000. Packets pass through tunnels that cost each machine about a core, or 80 µs a packet. The hosts withheld
0.2 to 0.4 of a core from the median machine, and up to 2.5 from the unluckiest. **At a hundredth of the load, p99 was already 41 ms.** So only medians and large differences mean anything here.
All runs had TLS. [Their results](../bench/results/field/threads) name their commits. Times are in ms, and each figure is one run.

## Copies in two sites

| Tidewater, 12 or 20 s | p50 | p99 | Change p99 | Brokers' cores |
|---|---|---|---|--:|
| A hundredth of the load | 13 | 41 | 117 | 5.5 |
| 47954efc | 45 | 123 | 217 | 11.7 |
| One site, in turn with the next row | 27, 26, 40 | 86, 62, 117 | 184, 168, 295 | 20 |
| Two sites | 32, 31, 31 | 111, 160, 86 | 217, 295, 193 | 19 |
| One site, `linger=500us` | 27 | 68 | 164 | 17.8 |

Two earlier runs with one site had a p99 of 65 and 119. A second site adds about 5 ms to the median. What it adds to p99 is lost in the noise. Neither mode is under 25 ms, so `one-site` stays the default.

An edge makes 12,500 writes a second, twice as many as at 47954efc. The relays flood, which doubles the bytes between sites.

## Spreading

| Full size, 40 s, at cf3035b7 | p99 | Change p99 | What happened |
|---|--:|--:|---|
| `adverts` | 201 | 1,081 | No stream spread |
| The same, `relay_work=1s` | 160 | 590 | |
| The same, `relay_fanout=5`, 25 s | 254 | 688 | A second tier, where each relay has half of the updates |
| The same, `relay_fanout=4`, 25 s | 524 | 1,835 | Edges flood |
| `listings` | **6,947** | 18,874 | Streams spread, and it never recovered |
| The same, `relay_work=1s` | 188 | 483 | No stream spread |
| Random, seed 198 | **803** | 1,835 | Streams spread, and it recovered after 13 s |
| The same, `relay_work=1s` | 172 | 623 | No stream spread |

**The wrong guess was that spreading could only help.** These single runs show no gain, but do not prove that it caused the breakdowns: in one site that began four seconds before the first move.
No machine was full. A relay's loop is limited by its children's summary updates, which every further relay repeats, and a move
also copies every child's whole summary. [relays-follow-the-load.md](relays-follow-the-load.md) has the rule that followed.

## A publisher's last events waited half a minute

Both random runs ended with 63 or 92 events unanswered, which the brokers had never received. Nothing acknowledged was lost, and no other run found anything wrong.
The first guess was a stuck change of filter. The brokers' counters showed that every change had been answered.

A publisher's packet leaves when it has 16 KiB or when its linger ends. One that filled early still put the next deadline off by a whole linger. So for a publisher that filled packets faster
than that, the deadline ran into the future, by 31 s in 40. Its events left only in full packets, which hid the fault until the load stopped. A deadline is now never more than one linger away.
