# The start of an overload, and silences within one

**Status: stands.** It adds to [back-pressure.md](back-pressure.md), and replaces that entry's rule that the limits end with the reports.

**Decision.** While several tenants publish, each always has a window, which is wide until most edges are late. If the reports stop, the stream goes on taking a window in each wait.

## The problem

With dear filters at ten times the capacity, a light tenant waited 10 s and the cluster was never level. A log of every report showed why:

1. Nothing was limited until the edges were late, so the first batches were hundreds of events of a millisecond each.
2. A batch cannot be cut, so the edges' turns took 300 ms, and they sent no report meanwhile.
3. The limits lapsed, and the streams took all that was waiting, which made the next turns longer.
4. An edge that spoke again was excused as if it had been cut off, because its load was judged against an earlier peak.

## The rules

| Rule | Why |
|---|---|
| A wide window is what the edge would do in the allowed wait if it were never idle, and at least three times its present work | An edge with that much queued loses nothing by the limit |
| It counts as delivered what most edges have had time for | The slowest edge must not hold a feed back outside an overload |
| After a report has run out, each wait frees a window, twice as many each second. After 3 s the limits end | The edges are most likely busy, and if they are gone the publishers must go on |
| An edge that spent a twentieth of its silence on one stream's events was at work, and is not excused | |
| An edge whose events have queued for 50 ms reports a full load | Otherwise the windows were widened as if it were idle |
| A tenant without a quota of work is separated too, once the edge is 700 ms late, unless its filters take over 64 MiB | One edge can fall far behind the others, and then no window protects its light tenants |
| A tenant's backlog slows its own publishers only while their events make most of its work | See below |

A lone tenant is still not limited until most edges are late.

**A tenant that was behind on another's feed.** An independent tester found a separated tenant whose replay was slower than the other tenants' cheap events. Its lag kept its own publisher
at four events in five seconds for good, though that could not help. The edge now counts, for its heaviest subscriber, whether the work is for publishers of that tenant. A public name counts as another's.

## Figures

`bench/load/overload` on a quiet machine, with three brokers on three cores, for 12 s. Each row is one run, at e17a6439, which lacks the rule on a full load and does not count writes as busy time.
The figures before are in [back-pressure.md](back-pressure.md#figures). They were of 20 s, so the first second weighs less in their p99.

| Load | Goodput | Level, later than the spare capacity allows | Light tenant's p50, p99 and longest, ms | Its worst tenth in a later second, ms |
|---|--:|--:|--:|--:|
| Events, 10× | 81% | 0 s | 43, 204, 445 | 75-110 |
| Fan-out, 2× | 97% | 0 s | 55, 139, 270 | 104-124 |
| Fan-out, 10× | 91% | 0 s | 55, 184, 282 | 102-147 |
| Dear filters, 2× | 81% | 0.8 s | 46, 208, 343 | 116-192 |
| Dear filters, 10× | 70% | 1.1 s | 44, 151, 244 | 118-167 |
| Fan-out at one site, 2× | 46% | Not within 8 s | 12, 176, 313 | 41-54 |

So nothing collapses any more, and the onset no longer depends on how large the overload is. The targets of 90% and 100 ms are still missed. The brokers' cores were 95% busy, so
the missing goodput is the cost of batches of 50 ms against the 200 ms with which the capacity is measured. A shorter wait would help the light tenant and cost more goodput.

**At one site** the feed is not slowed, on purpose: the other sites' subscribers would pay for it. The edge leaves the heavy tenant behind after 300 ms, and the light one is then on time.
But the replay used only one of the three cores. Its steps stayed at 32 KiB of events, because some connection was due for a checkpoint after each. They now grow until a connection gets
twice the usual spacing. On two cores of a busy machine that gave 77% against 70%, in one run each, which is within the noise.

## Wrong guesses

- **That the estimates of work could say what a thread can do.** With dear filters on shared cores they were a quarter of the real time, so the first wide windows were four times too wide. The edge now measures its time.
- **That wide windows could end with the reports.** The first burst is just what makes the edges silent.

## What is left

- A report says what has been encoded, not what has been written. With a large fan-out the streams therefore give out two or three wide windows before any edge seems late.
- Leaving a heavy subscriber behind for as long as the overload lasts, with the long wait for its publishers, should meet both targets for fan-out and dear filters. It needs replays that use the workers as live rounds do.
- These rules were tried by stopping brokers with `SIGSTOP`, in 18 runs on three and six brokers that compared them with 4434ec24. No answer was wrong and the delays were alike, but the later runs were short of processors. No run had two publishing tenants, or more than 16 tenants.
- Reading the code suggests that a cheap tenant which has been left behind, and shares an index with one that stays behind, is left behind again in each round. This has not been reproduced.
