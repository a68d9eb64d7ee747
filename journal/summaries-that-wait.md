# Summaries that wait at a relay

**Status: stands.**

## The problem

Fifteen brokers on one machine of 32 cores and 64 GiB could not load the 2 million filters of `--shape random --seed 274603`. No event had been published yet. After about 1.4 million filters, brokers took each other for dead
over a hundred times in ten seconds, and that went on until the run was stopped a minute later. Six brokers, whose edges flood, load the same filters.

The first sign was always the same. All edges logged `summary_merged`, and a few seconds later relays logged turns of up to 3.7 s, all of it "on input".

## The cause

Each relay indexes the entries of five edges, and falls behind when all load at once. Entries wait in the child's `deferred`. To bound that, whatever was beyond 8 MiB was indexed in one job, outside the budget.
The shard waits for a worker's part that seems stuck, and holds the broker's lock meanwhile, so that a hung broker is failed over. So the relay fell silent. Its children then sent their whole summaries to
another relay at once, which was far more than 8 MiB, and stopped that one in the same way.

Once that was mended, a second fault showed. An edge that changes its policy sends an entry for every filter, and sent no fence among them. A fence behind them took seconds, and in that time the relay passed nothing on.
So `RelayWatch` passed it over, which again moved whole summaries.

## Options

| Option | Verdict |
|---|---|
| **Entries may wait in the child's share of the parent's memory,** which is `memory_limit` over the children plus four | Chosen. That is the share that its summary may take once indexed, and an entry is smaller before |
| No limit | Not built. A fence that overtakes entries lets churn go on, so nothing else bounds them at a primary |
| The parent stops reading the link | Not built. The link also carries heartbeats and logs |
| Credit for entries, so that the child waits | Not built. It removes the limit, and is the better design. But it needs a new frame, a model, and an edge that can put off a change of policy |
| **A fence in each housekeeping turn while the policy changes** | Chosen. The watch then sees progress by the rule that it has |
| The watch allows time for each entry that no fence has confirmed | Not built. It would be slower to leave a relay that is really broken |

## Measurements

These are single runs on a borrowed machine, up to the start of the events.

| Build | Filters loaded | `peer_down` | Longest turn, s | Relays passed over |
|---|---|--:|--:|---|
| Before | 1.47M when stopped after 100 s | 693 | Over 2.7 | 80 |
| Before, two runs that were stopped at 45 and 42 s | 1.44M, 1.49M | 102, 120 | 3.3, 3.7 | Not counted |
| Before, the only run that recovered | All | 102 | Over 1.6 | 19 |
| The share of memory alone | All, in 60 s | 6 | 0.47 | At least 8 |
| **Both** | All, in 54 and 58 s | 0, 0 | 0.23, 0.37 | 0, 2 |

The last run's counts include its overload. The fences were not run without the share of memory.

Then `89e4270a` and `92f68363` took turns on a quiet machine of 32 cores and 128 GiB, three times for each row. The command was `bench/load/hops --brokers 15 --shape random --seed 274603 --check 0.0005`. No run that ended had a wrong delivery.

| Run | Build | Loaded, s | Ended, s | `peer_down` | Takeovers | Longest turn, s | p99, s |
|---|---|--:|--:|--:|--:|--:|--:|
| 3 s, with `memory_limit` as on the smaller machine | Before | 53, 39, 46 | 69, 54, 68 | 250, 148, 170 | 111, 87, 120 | 3.3, 3.0, 3.7 | 6.2, 5.4, 11.3 |
| | **After** | 32, 32, 30 | 44, 43, 42 | 0 | 0 | Under 0.2 | 2.6, 2.5, 2.8 |
| 10 s, with the defaults | Before | 24, 19, 19 | **Never, in 120** | 1,354, 1,548, 1,339 | 295, 337, 237 | 6.6, 7.6, 12.7 | |
| | **After** | 19, 19, 19 | 77, 78, 75 | 0 | 0 | At most 0.22 | 12.8, 14.9, 13.1 |
| 3 s, with the defaults | Before | 30, 19, 21 | 53, 35, 36 | 2, 0, 0 | 0 | 0.7, 0.3, 0.6 | 7.7, 4.1, 4.1 |
| | After (`b6b9d25f`) | 23, 19, 19 | 44, 36, 35 | 0 | 0 | Under 0.2 | 6.3, 4.5, 3.7 |

With more memory the edges merge their summaries only during the overload, so the same collapse came later. Deliveries then fell from millions a second to thousands, and stayed there. The last row was too short for any edge to merge,
and **at first seemed to show that the fault was the borrowed machine's.**

Tidewater on nine brokers is no slower. In three pairs of 10 s, its worst second was 55, 35 and 31 ms before, and 39, 32 and 30 after. Its cores were 12.4, 12.3 and 11.8, and then 12.8, 12.1 and 11.0.

## What is left

- The load is still [more than the machine carries](two-loads-that-fell-behind.md). With both changes it was 13 to 31 s behind, but no broker was failed over.
- An edge that moves to a new relay encodes its whole summary in one turn. That took up to 0.4 s with 100,000 of these filters, and probably explains the six `peer_down`.
- At four tenths of that load, which is near this machine's limit, a killed broker left deliveries 19 s behind, against 33 s before. That was one run each.
- The limit is for each parent, and a broker may have several. The queue of entries is also copied whenever it doubles, and a new child lowers the limit at once. Backlogs near the limit were not tried.
- After a killed relay, a second reader saw seven edges pass over a live one, once and without a cascade. Its backlog is the likely cause.
- On 27 brokers, seed 482138 loaded in 41 s, and its overload brought four `peer_down` and no takeover.
