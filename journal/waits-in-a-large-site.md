# Packets and waits in a large site

**Status: not in the product.** It describes [unreleased-speed-work.patch](../experiments/unreleased-speed-work.patch), and its figures are those of that code.

**Decision.** A relay's wait follows the packets that it really sent: at least 100 µs for each, and at most 5 ms unless processors are short. A broker that is only an edge lingers up to three times as long
between turns. Summary updates give way to events only in a burst.

## What the packets carry

`experiments/count-packets.patch` counts what one turn reads from one link as a packet. These are thousands a second between brokers, on one machine, before the changes.

| Kind | 80 brokers | 1,000 brokers, at a fiftieth of the load |
|---|--:|--:|
| Batches with events | 24 | 15 |
| Entries for a backup | 16 | 5 |
| Progress from a backup | 8 | 9 |
| Fences, with or without summary updates | 12 | 16 |
| Probes | 2 | 6 |
| Empty batches, most of which answer a fence | 1 | 12 |
| Summary updates alone | 0.2 | 4 |
| Heartbeats alone | 2 | 19 |
| **All** | **67** | **88** |

*Wrong guess:* that acknowledgements and credit could be deleted. Live flows have none. On 80 brokers nearly every packet without events is a step that a change waits for,
and the kernel takes only 4.7 of 17.9 cores. The rest is spread thinly over code that finds its caches cold. Only the updates that went alone, which are drops, now wait for a fence's packet.

## The waits

Brokers that share a machine have a `linger` of 2 ms, and those with machines of their own 250 µs. So the square root made a relay of 23 children wait 10 ms on one machine, and 1.2 ms on real ones, where it sent
17,000 packets a second. Among 1,000 brokers it waited for 37 children's packets, and sent about five.

Ten switches were varied independently every 2 s in one run of 32 s on 80 brokers, with a burst in every second second (`experiments/waits-in-a-large-site.patch` is the later of two such runs). The machine was shared,
so effects under a fifth are uncertain.

| Each by itself: change of p99 | Calm seconds | With a burst | |
|---|--:|--:|---|
| Relays wait half as long | -21% | -13% | Adopted |
| Mere edges wait three times as long between turns | -10% | -21% | Adopted |
| Changes are admitted and fenced less often | -17% | -16% | Changes are late already |
| Entries wait half as long | -13% | 0 | |
| Holders and relays wait a quarter as long between turns | 0 | -7% | |
| Relays' fences wait twice as long | +9% | -8% | |
| Sessions' flushes wait twice as long | -2% | -5% | |
| Rounds wait 1.7 times as long | +5% | -6% | |
| The old budget for updates, see below | -1% | +11% | |
| Loops run as `SCHED_BATCH` | +25% | +56% | |

*Wrong guess:* that a relay would gain if the edges that it wakes could not preempt it.

With the first two adopted, a second run found nothing more in calm seconds: going further, and short scheduler slices for holders and relays, changed p99 by 6% or less. Its bursts were too noisy to tell.

| p50, p99 in ms | Before | After, with other work merged too |
|---|---|---|
| 80 brokers, in turn on a shared machine | 25, 84 and 24, 76 | 21, 58 and 20, 72 |
| 80 brokers, the quiet machine | p99 104 | 29, 147, with 2 cores withheld |
| 1,000 brokers, the quiet machine | p99 74 | 16, 30 |

The last row includes [lazy records of etcd's writes](a-thousand-brokers-at-work.md). The least wait acts only on brokers with cores of their own, and was not measured there.

## Updates starved at a relay

On 27 machines, changes of `adverts` and `listings` [took 500 to 1,000 ms](threads-on-27-machines.md#spreading). A relay that was matching at all indexed only 2 KiB of updates at a time, until they had waited 300 ms.
That assumed spare turns between batches. But batches shrink to fill whatever time they get, so a busy relay has none. The budget is now small only while events arrive much faster than usual, and grows as updates wait.

This cause was found by reading, and is not proven. In one site of 27 on a busy shared machine, one run each gave a change p99 of 344 ms with the old rule and 459 with the new, which had fewer cores.

## Not solved

In a burst on one machine, a relay gets 35% of a core for 300 ms, while edges use 15%. It wants more than its fair share.

On `adverts` an update takes a relay about 7 µs, so a threefold burst of changes alone fills its loop.

| Option | Why not |
|---|---|
| A relay's planner counts a row as seven times as dear | An update of `adverts` took 4.9 µs against 6.5, and matching 2.1 against 1.8. `listings` was a quarter to a third slower in both. One run each |
| Parsing updates on workers | Parsing is about a tenth of an update |
| An index for each third of the children, updated in parallel | Not built. Every event would be matched three times |
| Two lanes by two blocks of children | Not built. It halves a relay's updates and packets, but doubles the bytes between sites |
