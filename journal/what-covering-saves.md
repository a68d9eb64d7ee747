# What covering saves

**Decision.** A relay keeps its boxes if they keep back a third of the feed, and 30 more events for each update that changes make them send. It goes back to them if they would keep back twice that. An edge still
goes by [prices](summary-precision.md#flooding).

## The problem

On all eleven loads that ran on 80 machines, every event crossed to every site. Partly that was the loads, in each of which every site wants most of the feed. So two were added: `regional`, in which each site mostly wants its own
instruments, and `nested`, in which most filters lie within others.

Relays flooded on those too. They priced a change to their boxes at 8 µs, where it takes 0.3 to 0.5, and few changes send an update. They also began by flooding, and gave a summary up after one bad sample, which the first sweep of new boxes always is.

## Counts

`summary_bench SHAPE flood exact unmerged` has one site of 27 edges, with 25,000 filters each. *Exact* is classic covering, which sends a filter unless any other covers it.

| | Entries of an edge | It pulls | Updates for a change | Entries of the site | It pulls | Updates for a change |
|---|--:|--:|--:|--:|--:|--:|
| Flooding | 1 | 100% | 0 | 1 | 100% | 0 |
| `regional`: exact | 18,543 | 10.6% | 1.39 | 134,843 | 17.3% | 0.41 |
| Weir | 24,811 | 11.8% | 0.24 | 5,093 | 18.0% | 0.002 |
| `nested`: exact | 4,725 | 8.0% | 0.39 | 4,776 | 12.0% | 0.018 |
| Weir | 10,307 | 8.1% | 0.32 | 3,938 | 12.2% | 0.005 |

An edge sends twice as many entries as exact covering would on `nested`, since a new entry does not retract those that it covers. It sends fewer updates all the same.

Eighteen brokers in three sites then played a million filters, 50,000 events and 2,000 changes a second (`bench/load/roles`). Each row is the second half of one run, and nothing was wrong in any.

| | Bytes between sites, for each event | Updates a second: by edges | By relays |
|---|--:|--:|--:|
| `regional`, with relays that flood | 143 | 772 | 0 |
| `regional` | **7** | 600 | 12 |
| `nested` | **25** | 513 | 51 |

*Wrong guess:* that all of a relay's updates should count against its boxes. The first sweep narrows most of them once, which took over three seconds on a crowded machine, and up to ten of the twelve relays then flooded again.
No more updates now count than there were changes.

## Removing a filter that covers 50,000

`summary_bench bands --uncover "item = 'hot'" --edges 1 --subscriptions 50000 unmerged exact`:

| | Most updates in one turn | Longest stall of the edge | Of the relay | Traffic has fallen after |
|---|--:|--:|--:|--:|
| Exact | 49,890 | 5.1 s | 6.5 s | At once |
| Weir | 36 | 1.5 ms | 0.9 ms | 1.5 s at the edge, 3.3 s at the relay |

In a real site of 12 brokers, no edge flooded, `--scenario uncover --keyless` sent about 20,000 updates, and nothing was wrong. That machine was too busy for its latency to mean anything.

## What is left

- Where a site has up to four brokers and Tidewater's churn, its edges flood, so its relays must. On nine brokers `regional` therefore saves nothing between sites.
- Relays with few siblings and many members begin by flooding, and each tier then takes three seconds to decide and 4 to 17 more to build its boxes.
