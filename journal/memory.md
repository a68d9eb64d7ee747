# A heap that is warm, in huge pages, and flat

**Status: stands.** The heap stays in huge pages, a background thread touches memory before the event loop needs it, and free
memory is returned only in whole huge pages.

**Decision** (`src/runtime/heap`). jemalloc keeps all of the main thread's free memory in one list, and never gives any back. One
thread keeps the next 24 MiB resident while the broker is busy, and every 30 s gives back long free stretches, in whole huge
pages, if over a fifth of the heap is free.

Spare memory has since been given [a limit](bugs/freed-memory-outgrows-the-container.md), beyond which it goes back at once.

## First problem: the first touch

A log of every turn on 9 brokers showed single turns of 20 to 66 ms, in the first second and the first burst, each with page
faults in it. On a virtual machine whose host backs memory lazily, a new huge page is that dear. Any broker's stall is
everyone's, since each is a primary or a relay. The faults were wherever a buffer grew: the journal, links, deliveries.

Three brokers at 120,000 events/s for 80 s, side by side on a busy machine, one run each. The raw output was not kept.

| | Faults on the event loops | Memory at 10 s and at 80 s, MB |
|---|--:|--:|
| No reserve | 10,656 | 557, 571 |
| A reserve, which only requests of 64 KiB or more may be cut from | 24,361 | 627, 605 |
| A reserve that any request may be cut from | 150 | 629, 640 |
| A reserve for large requests, and only whole huge pages given back | 25 | 617, 665 |
| A reserve for any, and only whole huge pages given back | 37 | 648, 769 |

## Second problem: it grew

In [30 minutes at full load](../bench/results/load/soak-full-growing.jsonl) the last of those
(`experiments/purge-whole-huge-pages.patch`) took 18 brokers from 4.7 to 14.2 GB. The third took
[three brokers](../bench/results/load/soak-three-brokers.jsonl) from 758 to 1,340 MB.

jemalloc's own count, now `weir_allocated_bytes`, showed that the data was not growing. jemalloc has two lists of free memory.
What lies a while in the first is purged and moves to the second, which is used only when the first has nothing that fits. With
a reserve it always has. So small gaps left for good, the reserve replaced them with new addresses, and the kernel, mending
the huge pages that the gaps had broken, made them resident again.

Two brokers for 8 minutes, side by side on a very busy machine, one run each
([raw](../bench/results/load/heap-variants.tsv), `experiments/heap-variants.patch`). All had 350 to 425 MiB allocated
throughout, and each stalled with the machine at second 384.

| | Resident at 40, 360 and 480 s, MiB | In huge pages at the end | Faults on the loops after 20 s |
|---|--:|--:|--:|
| No reserve, and jemalloc as it comes | 488, 512, 536 | 18% | 159,153 |
| The reserve, as it was | 533, 762, 821 | 46% | 437 |
| The reserve, and nothing is purged | 569, 677, 711 | 95% | 24 |
| **The reserve, and one list** | 536, 608, 668 | 95% | 16 |

The last two rise only in steps, to a new peak of use. One list does better, probably because it joins small free neighbours
at once. The index had a warming thread of its own, and its slowest change is as short without (0.24 and 0.36 ms;
the raw output was not kept).

**Giving back** finds only long stretches. After a backlog of many seconds a heap stays at 1.5 to 1.8 times what is allocated,
whether it looks for 16 MiB or for 8 ([raw](../bench/results/load/heap-giving-back.tsv)); that memory serves the next backlog.
An [overloaded run](../bench/results/load/soak-overloaded.jsonl) shows the steps. An index also keeps the size that it had
when it held most.

## The result

Full load on 9 brokers for 30 minutes at b7caf4b, at raised priority on a machine whose load average was 16 to 64
(`bench/load/run soak --brokers 9`; the last run but one in [soak.jsonl](../bench/results/load/soak.jsonl)). Nothing was wrong; 600 sessions
were audited for missing events.

| After | 1 minute | 10 | 20 | 30 |
|---|--:|--:|--:|--:|
| Resident, MiB | 3,241 | 3,345 | 3,377 | 3,421 |
| Allocated, MiB | 2,449 | 2,496 | 2,516 | 2,521 |

96% stayed in huge pages. The nine loops had 392 faults in the first minute and 47 in the other 29. The last step up, 40 MiB
in minute 21, came with the run's worst second. What is allocated was still creeping up, by about 1 MiB a minute in all; no run
has been long enough to show whether that stops.

The same run at b399aeb, on a machine that was quiet from its sixth minute, went from 3,148 MiB to 3,320. What was allocated stood still
for its last ten minutes, at about 2,495, though what was resident rose by 38.

![Memory, disk, summaries and latency over 30 minutes, at b399aeb](../docs/plots/soak.svg)

**For each copy.** `bench/load/footprint` draws a line through this run's first minute and a minute with the same sessions and
rates but 200,000 filters, counting two copies of each filter. All later growth is charged to the copies.

| | Fixed, MiB a broker | Bytes a copy, after 1 minute | After 30 |
|---|--:|--:|--:|
| Resident | 167 | 430 | 477 |
| Allocated | 113 | 368 | 385 |
| Resident, at b7caf4b | 173 | 440 | 487 |

"Fixed" is whatever does not grow with the filters: the journal's last 32 MiB, the warm 24, the program, links' buffers, but also
sessions and most of the summaries. With no allowance for it, a copy costs 870 bytes.

## Wrong guesses

- **That a test of a tenant's memory failed for a threshold that had become too high.** The threshold was changed and then restored, since the step that kept failing was a later one. A heap profile showed that vacated
  slots kept their strings' memory, and that the buffers between a broker's own roles never shrank.
- **That only giving back had to be hidden from the count of memory in use.** The reserve is allocated while it is faulted in, so one reading in many was 24 MiB or more too high.
- **That it was enough to touch the journal's pages ahead.** It removed three quarters of the time spent in faults, and not the stalls.
- **That `oversize_threshold:0` did what it says.** Our first arena went on giving back at once any 8 MiB that came free
  together, until it was told separately. So the thread faulted its reserve in again twenty times a second, which took 4 cores
  at 80 brokers and about doubled their worst second.
- **That small, lasting blocks pinned the huge pages.** The gaps between them were of use; the allocator had stopped looking there.
- **That `thp:always` kept the heap in huge pages.** With purging, two thirds of it were out of them after 20 s.
