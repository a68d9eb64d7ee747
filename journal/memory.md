# The first touch of memory

**Decision.** A thread keeps 24 MiB of a busy broker's free heap resident (`src/heap`).

## The problem

A log of every turn on 9 brokers showed single turns of 20 to 66 ms, in the first second and the first burst, each with page
faults in it. On a virtual machine whose host backs memory lazily, a new huge page is that dear. Any broker's stall is
everyone's, since each is a primary or a relay. The faults were wherever a buffer grew: the journal, links, deliveries.

## Options

Three brokers at 120,000 events/s for 80 s, side by side on a busy machine, one run each. The raw output was not kept.

| | Faults on the event loops | Memory at 10 s and at 80 s, MB |
|---|--:|--:|
| No reserve | 10,656 | 557, 571 |
| A reserve, which only requests of 64 KiB or more may be cut from | 24,361 | 627, 605 |
| **A reserve that any request may be cut from** | 150 | 629, 640 |
| A reserve for large requests, and only whole huge pages given back | 25 | 617, 665 |
| A reserve for any, and only whole huge pages given back | 37 | 648, 769 |

The last was on main for an hour. In [30 minutes at full load](../bench/results/load/soak-full-growing.jsonl) it took 18
brokers from 4.7 to 14.2 GB: small, lasting blocks pinned one huge page after another.
`experiments/purge-whole-huge-pages.patch` has it.

**The choice is not yet shown to be flat.** In [21 minutes on three brokers](../bench/results/load/soak-three-brokers.jsonl) it
rose from 758 to 1,340 MB and then stayed there, with only a third to two thirds still in huge pages. Before there was a
reserve, a like run rose by 6%. Fragmentation from cutting small blocks out of large ones is the suspect, but other code
changed too.

## Wrong guesses

- **That it was enough to touch the journal's pages ahead.** It removed three quarters of the time spent in faults, and not the stalls.
- **That `oversize_threshold:0` did what it says.** Our first arena went on giving back at once any 8 MiB that came free
  together, until it was told separately. So the thread faulted its reserve in again twenty times a second, which took 4 cores
  at 80 brokers and about doubled their worst second.
