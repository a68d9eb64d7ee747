# Being behind must not make work dearer

**Status: not in the product.** It describes [unreleased-speed-work.patch](../experiments/unreleased-speed-work.patch), and its figures are those of that code. It follows [cliffs.md](cliffs.md).

**Problem.** About one random load in five fell seconds behind on six brokers. Such loads need nearly the whole machine, so whatever grows with the backlog decides whether a burst is ever worked off.

## What grew with the backlog

Profiles were cut into seconds, and read beside the brokers' timings of each hop.

| | What was seen | Now |
|---|---|---|
| 1 | Up to 40% of deliveries were held, and the loop copied each twice | [Workers hold them](holding.md) |
| 2 | Once 32 MiB of events were waiting, the loop waited for each round. Turns then took 40 to 300 ms, changes stayed open, and more was held. One burst of large events is that much | Up to 128 MiB may wait, within a 64th of `memory_limit` |
| 3 | Backups of dear filters were still warming 10 s into a run, at a quarter of a core each. They gave way only when events were 30 ms late, and in a burst they went on warming, removing, and indexing what had aged | They give way at 15 ms, and in a burst |
| 4 | Postponed upkeep came back 30 ms after a burst's last arrival, when the backlog was longest | A burst lasts while events are late, up to 400 ms |
| 5 | Pending and replaced versions made the index a 16th larger. It took that for growth, so under a new plan each addition paid for moving two filters, while nothing could be matched. This was read from the code, after a profile showed placing at twice its cost with a third of the changes | Growth is a quarter. An edge that was just late has no spare time for moves |
| 6 | Contention cut a broker's computing threads to about half. One edge was then seconds behind while six cores idled | An edge with more than a round waiting may use all its threads |
| 7 | By calculation, the largest session of a skewed load holds 4 MiB within 40 ms of a burst. One did overflow, and its replay matched 700,000 events again | `hold_bytes` is 16 MiB |
| 8 | A round had at most 8 MiB of output, which is 13 ms of a heavy feed. Between two rounds the workers wait for the loop | A round with two others ahead of it has 16 MiB |

A session group's snapshot is also written ten times more slowly in a burst. Eight at once can take 64 MB a second. That was not timed.

## What it gained

Six brokers on 32 quiet virtual cores, with TLS. Each is p50/p99 in ms of one run, of 11 s in the first two rows and 9 s in the rest.

| Build | 97499 | 753856 | 760001 | 347005 |
|---|--:|--:|--:|--:|
| `7fbcd3fa` | 49/233 | 180/3,408 | Unfinished | 672/3,736, in an earlier sitting |
| With 1 to 4 | 47/160 | 369/2,884 | 573/1,343 | |
| And 5 and 7, with other work on changes, the index, transit and the generator | | 49/180 | 655/1,343 | |
| And 6 | | 80/225 | 168/434 | 49/270 |
| And every round up to 21 MiB | | | 113/193 | |

So only 6 and the length of rounds were timed by themselves. The run of 753856 with 6 was its machine's first, and spent half a core more on touching memory.

Step 8 is a compromise that was not timed. A long round delays its oldest events, which matters when few are waiting. And sessions fall behind if a round's output passes 64 MiB, while the fan-out
of some loads doubles for 50 ms at a time. The bound on a round's matching stays as it was, since one thread may have to do all of it.

## Wrong guesses

- **That an edge which is behind keeps a bad plan.** Of 28 seeds, 11 adopt a new plan once they have seen events, and only two gain much by it. The harm was in the moving.
- **That lumpy fan-out is a common cliff.** Of 49 fresh seeds, the busiest 50 ms had twice the mean fan-out in one, and 1.8 times in another. The first has events that match 450,000 filters. On two brokers at a fifth of the rate no session fell behind.
- **That the time goes on holding.** It does so only once the loop waits for rounds.

## What is left

- A load that needs more than the machine has still falls behind at a steady rate. From about 0.7 s, the loop waits for rounds as before. Answers between brokers then queue behind events, and all holds together can overflow.
- A replay matches against the edge's whole index, however few sessions it is for.
- The first touch of memory cost 3 ns a byte on the virtual machine that was profiled, so a growing backlog took one or two cores there.
