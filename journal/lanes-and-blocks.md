# Lanes times blocks

**Decision.** A site's streams are dealt into lanes and its edges into blocks, and each pair has a relay (`src/core/cluster/relay_grid.h`). The numbers follow from the site's size, and double in turn as it
grows. The [spreading of streams](relays-follow-the-load.md) is gone.

## The problem

A site of up to 40 brokers had four relays, and each indexed all of the site's filters and applied all of its changes. [On 80 machines](time-on-80-machines.md) their loops were full at eight times Tidewater's rates, and on two of three
random loads at the ordinary rates, while the edges used a quarter of their cores. Moving a stream to a relay of its own took no updates with it, so the new relay repeated them all. No run ever showed a gain from that.

A relay's work is `a × events / lanes + b × changes / blocks`. Only blocks divide the second part.

## How it works

The first relay of a lane brings it into the site, and passes it to the lane's relay in each block. That is the second tier that large sites already had, so there is no new protocol, and `fence.pml` and `move.pml` stand as they are.

| Brokers in a site | Up to 11 | 12 | 24 | 48 | 96 | 192 | 383 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Lanes | Up to 4 | 4 | 4 | 4 | 8 | 8 | 16 |
| Blocks | 1 | 2 | 4 | 8 | 8 | 16 | 16 |

- The first tier has at most two children for each lane, so what it sends stays within twice the feed. It needs no chain or tree.
- A block's relay decides for itself whether to send its boxes upwards, as any child does. On Tidewater they keep too little back, so it floods, and the first tier copies batches without matching them.
- A doubling is an ordinary move, in which the new relay has the summary before the old one lets go. An edge used to drop all its relays when its site grew a tier. It now moves between tiers in the same way.
- Brokers that drain still count, so that a rolling restart moves only the relay that restarts. Its work goes to a broker that has no role, and no longer to the next relay.

## Counts

`bench/load/roles --brokers 80` played the whole of Tidewater. Each figure is the largest of any broker in that role.

| | Before | 4 lanes in each of 4 blocks |
|---|--:|--:|
| Brokers that relay | 12 | 48 |
| Entries at a relay | 553,628 | 158,303 |
| Children of a relay | 27 | 7, and 4 more in the first tier |
| Links of a relay; of an edge | 28; 13 | 20; 14 |
| Events pulled for each wanted | 1.03 | 1.03 |
| Bytes between sites, for each event | 138 | 138 |

Three sites of nine brokers are as they were, since they have no brokers to spare. The work of 1,000 brokers was not counted. By the layout, a site had 9 blocks, each with one relay for the whole feed and 37 edges. It now has 16 blocks of 21,
and a relay takes an eighth of the feed.

## On one machine

Three alternating runs of Tidewater with TLS on 80 brokers and 32 cores, with one thread for each broker. Times are in ms.

| Relays in a site | p99 | Change p99 | Cores |
|---|--:|--:|--:|
| 4 lanes, as before | 143, 119, 109 | 705, 393, 352 | 18.0, 18.1, 18.5 |
| 4 lanes in each of 4 blocks | **233, 184, 213** | 688, 590, 606 | 19.2, 19.3, 20.3 |

*Wrong guess:* that sixteen relays would ride a burst better than four even there, since each process gets an equal share of the machine. But twelve of them now shared their one thread with an edge, and the machine as a whole had more to do.

So where a broker has less than a core, blocks keep their number and have fewer lanes (`relay_percent`). With 80 brokers on 32 cores, each block then has one relay that takes the whole feed and has no sessions.
That was not timed by itself, and [may have been a mistake](#was-that-the-cause-of-770-ms). With 1,000 brokers and 16 such blocks, one run each gave a p99 of 46 ms against 58, and 90 against 131 for a change.

### Was that the cause of 770 ms?

[One run](four-redesigns-measured.md#single-runs-of-other-loads) of 80 brokers in that layout had a p99 of 770 ms. A direct comparison on the benchmark box gave nothing: the host withheld about half its cores, and all three runs of the new build and two of three of the old did not finish.

So the work was counted, in one site of 27 brokers with one thread each: 2,700 subscribers, 60,000 filters, 10,000 events and 3,000 changes a second. Each column is one run of `bench/load/roles`, and each figure is the busiest relay's.

| | Before blocks (6bd1ffa6) | `relay_percent=26`, as 80 brokers on 32 cores have | `relay_percent=68` |
|---|--:|--:|--:|
| Relays | 4 | 4 | 16 |
| Share of the feed that it takes, by the layout | A quarter | **All** | A quarter |
| Entries | 57,765 | 31,072 | 16,149 |
| Events sent a second | 4,092 | **21,101** | 11,401 |
| Events that the edges pulled, for 1.44 wanted | 1.47 | 2.34 | 1.47 |

**Where brokers share a machine, blocks are the worse layout.** The same four relays each match four times the events against half the entries, and the busiest sends five times as many. About half of that went to one edge that flooded, for a reason that was not traced.
On machines of their own, relays took about 0.45 of a core for 750,000 events a second. A whole feed in a threefold burst then needs about 0.9, on one thread, where a broker's share of the 32 cores is 0.4.

That makes the layout the likely cause, but does not prove it, since the host also withheld 2.9 cores in that run. `kFewestEdgesInBlock` matters only because it lets a site of 27 have blocks at all. **It is not mended.** The change to try is in `RelayGrid`: when `relay_percent` is short,
halve the blocks before the lanes, as far as the fan-out allows. Brokers with machines of their own are not affected.

## A second reading

No shape of `tests/promises` has a site of twelve, so two runs used one site of eleven brokers, with the scenarios `relays_move` and `sessions_move`. The latter adds a broker and retires one, which adds and removes the second tier while brokers fail.
One run had `flood_bytes=300KiB`, and flooding began 40 times. The other had `flood_bytes=0`, three threads and 3,000 boundary filters. Every promise that their records could show was held.

## Not done

**Streams do not grow.** A log's number is its place in one list, in which the streams come before the session groups. Stored offset vectors, positions and receipts all have one offset for each stream. A stream that is added later therefore needs a number after the groups,
a rule that a session which lacks its offset begins at its start, and a fence that tells every edge of it before it takes a publisher. A cluster that is founded with 12 streams can reach 8 lanes.

## Questions for real machines

[Most have since been asked](relays-on-80-machines.md).

`bench/load/roles --cluster` prints each role's work there. Each question needs 80 machines, unless it says otherwise.

1. Does the second hop cost more than a millisecond at the median, and what does it add to a change?
2. Do the random seeds 467911, 413065, 261580, 285013 and 760001 keep up, with no relay above 0.4 of a thread?
3. What is the highest rate on 20, 40 and 80 brokers? Blocks double before lanes, so all three have four lanes. If a relay's matching is the limit, `lanes = 6` in the shape shows what more would give.
4. Is the first relay of a lane the busiest broker? It is also the first block's. If so, it should have a broker of its own.
5. With 1,000 brokers, do eight links and eight fences for each edge cost less than the division saves? `relay_percent=5` gives each block one relay.
6. How long does the loss of a machine or of a site take, with the [brief flood](flooding-by-grant.md) and without it (`flood_bytes=1MiB`)?
