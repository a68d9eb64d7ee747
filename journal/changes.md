# What a change costs

**Status: stands.** Filter changes are processed in batches at every stage, and summaries are narrowed less often, which cut
a change's cost from 24 to about 15 µs. [Much of that has since moved to workers](changes-on-workers.md).

**Decision.** Nothing about a change is done alone. Each stage waits for its neighbours and then follows their pointers
side by side, and what is only kept for later (the registry) is not looked at until a few hundred have gathered.

## The problem

At full load on 80 brokers a change took 24 µs of user time over all brokers, or 3.6 cores. Each edge sees one every
half millisecond, so at every stage all that a change touches has left the cache, the code included. A function that
did nothing but free a filter took 0.11 cores.

The figures are cores, from `perf` over five seconds of a run of 8 or 10, with functions sorted into groups by name. They
are single runs on a machine with other work, and the same binary moves by a fifth between runs. Routing and the index
changed over the same commits. The last column is the range of four runs, from af0aaa2 to cb44503.

| | b3c6ef5 | Registry and edge | Parser and members | Slack and narrowing |
|---|---|---|---|---|
| Registry, on both copies | 0.48 | 0.25 | 0.23 | 0.22-0.28 |
| The edge's five stages, and routine checkpoints | 0.63 | 0.41 | 0.43 | 0.33-0.56 |
| Parsing | 0.45 | 0.35 | 0.22 | 0.19-0.21 |
| Summaries, at edges and relays | 1.29 | 1.34 | 1.15 | 0.52-0.57 |
| The allocator, for all purposes | 0.27 | 0.31 | 0.23 | 0.19-0.33 |
| Changing the indexes | 0.50 | 0.65 | 0.98 | 0.50-0.57 |
| All | 3.62 | 3.31 | 3.24 | 2.07-2.31 |
| µs a change | 24 | 22 | 22 | 14-15 |

On 9 brokers it is 1.37 cores, or 9 µs. **The aim of 8 µs on 80 brokers was missed.** No function now has more than
0.11 cores. Parsing takes 1.3 µs there and 0.7 on 9 brokers for the same work, which suggests that much of what is left
is fetching code.

Memory at 9 brokers grows by 1,513 MB from 200,000 filters to 2M: 420 bytes for each copy, from 590.

## What was done

- **The registry reads its log lazily**, on the primary too: 48 KB at a time, or when somebody looks. A takeover so has
  at most that much to read. The edge keeps the two facts that it needs on the way (a session's number and its last
  logged cut), and answers from the changes themselves.
- **A session's selectors are one block**, to which a change is appended, instead of a table and a string each.
- **Changes wait for the next fence before they are parsed.** They could go nowhere sooner. Every later stage asks for
  its sessions, then their changes, then their versions. Sessions and cuts are counted without atomics.
- **A summary's member is one cache line**, with numbers for attributes' names, and changes of members are queued until
  the entries are asked for.
- **Plain conjunctions skip the program** (`matching/filter/plain.h`). A test holds the short cut to the parser's very bytes.

## Most updates came from narrowing

Counting by the second showed what the totals had hidden. Without sweeps the old policy sent 0.10 updates a change, and
in 40 s went from pulling 1.72 times what was wanted to 1.85. Sweeping every 8 s held it at 1.76, for 0.26 updates. And
brokers swept all the time, because one busy key moving in and out of a box shifts the share of unwanted events by more
than the 3% that started a sweep.

`Narrowing` now hurries only after a sudden rise of 6%, or when one of a few filters that take a whole key has gone.
Otherwise an edge of 25,000 filters sweeps about twice a minute, with rests, so that 27 of them do not swamp a relay.
The updates saved were spent on less slack, since an unwanted event is paid for too.

| Tidewater, 27 edges (`bench/summary/run.sh`) | Pulled / wanted | Updates / change | At the relay |
|---|---|---|---|
| Before, a sweep every 3 s | 1.77 | 0.24 | 0.016 |
| The same slack for all, half a width, every 3 s | 1.53 | 0.34 | 0.021 |
| **Slack by strictness**, every 3 s | 1.45 | 0.34 | 0.015 |
| The same, every 8 s | 1.46 | 0.28 | 0.012 |
| The same, no sweep | 1.51 | 0.17 | 0.007 |
| 80 real brokers for 8 s, before | 1.73 | 0.47 | 0.05-0.12 |
| 80 real brokers for 10 s, after | 1.41 | 0.21 | 0.044 |

Real brokers' last column adds up all lanes' relays. A run of a minute, which would include routine sweeps, was not made;
it should lie between the rows for no sweep and for 8 s.

**Slack by strictness.** Padding a band costs traffic in proportion to what the box's thresholds let through, and that
differs a thousandfold between filters. So a box whose thresholds are further out than is usual on their axes gets up to
16 times the slack, and a lenient one as little as a twentieth (`matching/summary/slack.h`).

**Tiles.** Small boxes with no key shared 64 entries, which then covered the whole map. They are now filed under their
neighbourhood, as if that were a key.

| Pulled / wanted (updates / change), a sweep every 3 s | Before | No tiles | Now |
|---|---|---|---|
| Telemetry, 27 edges | 8.1 (0.71, every 8 s) | 7.9 (0.97) | 3.1 (0.98; 0.71 every 8 s) |
| Three ranges, no set | 6.5 (0.002) | 5.0 (0.004) | 3.4 (0.12) |
| A dozen attributes, half absent | 1.87 (0.20) | | 2.05 (0.21) |

The last is a loss: its bands get more slack than is good for them. Telemetry pulls 2.7 times with no slack at all. By
arithmetic most of that is `NOT kind IN (...)`, which a term cannot say. Its relays pull everything, since it has more
than 100,000 devices.

## What failed, and wrong guesses

- **That a modify should stay inside a box remembered for it.** It was designed and not built. Members' visits to cells
  were mostly sweeps, which it would not have saved.
- **Up to 64 times the slack.** A threshold with no key was then moved to zero, and the summary became one entry that
  admitted everything. Broad boxes and thresholds now never get extra.
- **Less slack at relays too.** It gained a hundredth in events for three times the updates between sites.
- **Making small narrowings only in one sweep of four.** It halved the first sweep's updates and left the steady rate as
  it was: each stale entry is dropped once, sooner or later.
- **Resting between the slices of every routine sweep.** One that began on an empty summary was still chasing the load
  seconds later. A sweep that begins with few members now hurries.
- **Tidying selectors into a new block.** The heap grew, and a first touch of a huge page takes about 3 ms on these virtual
  machines. It was a quarter of all such faults. The rest are the journal's, snapshots' and links' buffers, most in the first burst.
- **Never giving memory back**, so that more of the heap stays on huge pages (91% instead of 77%): 13.2 cores against 12.9.
