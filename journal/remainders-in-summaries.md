# Summaries carry remainders

**Decision.** An edge's summary entry is its filter's terms and its remainder, so a relay's index sees the same filter as the edge's (`src/matching/summary/remainder.h`). This replaces the *exclusions*, which were
the remainder's `NOT IN` tests in an encoding of their own.

**It is now off by default,** behind `relays_run_filters`, because [a fatal filter crashed every relay](bugs/fatal-filter-crashes-every-relay.md).

## The problem

An entry held only the terms. Whatever told filters apart in the remainder, such as a second word, a pattern, an OR that was too large to multiply out, or a subscriber's own weights, was lost to the relay.
On four families of filters every edge pulled all or most of the feed.

## What it gains

`summary_bench TRACE unmerged`, with 27 edges of 8,150 filters each. These are counts, and no run missed an event.

| Filters | An edge wants | Pulled for each wanted: before | After | Updates for a change: before | After |
|---|--:|--:|--:|--:|--:|
| Two or three words in a text | 7.7% | 13.05 | 1.00 | 0.21 | 0.91 |
| An AND of ORs | 8.0% | 12.54 | 1.00 | 0.91 | 0.91 |
| Sums with own weights | 5.0% | 20.13 | 1.00 | 0.00 | 0.91 |
| Paths with wildcards | 7.8% | 8.37 | 1.00 | 0.76 | 0.86 |
| Circles with own centres | 8.0% | 1.32 | 1.00 | 0.47 | 0.87 |
| A key and NOT IN | 3.1% | 1.00 | 1.00 | 0.89 | 0.89 |

The price is the updates. A remainder has no slack, so nearly every change of it is sent. An edge for which that costs more than it saves floods, as before.

One relay's index of 180,000 such entries took these times on a busy machine (`summary_bench --relay --edges 7`). A lane of 80 brokers has 125,000 events and a block 12,500 changes a second, so the dearest needs more than a core.

| µs | Words | ANDs of ORs | Own weights | Paths |
|---|--:|--:|--:|--:|
| An event, with encoding | 3.2 | 10.0 | 6.2 | 9.1 |
| A change | 3.8 | 25.7 | 7.8 | 4.2 |

## The rules

- **All or nothing, if it fits.** A remainder that only confirms the hashes of long strings is left out, so such entries stay as small as they were, and may still cover others. Any other is sent whole, so that the relay's
  index can treat it as the edge's does.
- **At most 4 KiB and 4 µs.** Steps beyond that are left out one by one, which only widens the entry. So is an entitlement that filters share by reference, and a number with more digits than a double has.
- **The relay checks it.** A program is read in place, with offsets, so `is_portable_program` checks every one, and the fuzzer `remainder` spoils them. A bad one leaves the bare term, which is wider.
- **Covering compares bytes.** An entry covers another if its term does, and the other has all the steps of its remainder. The prover that entitlements use would find more, but it builds two trees for each pair.

A relay's own boxes still ignore remainders, so on these families the whole feed crosses to each site.

## One tenant's dear filters

A relay knows no tenants. When matching takes far longer than sending everything would, it already sent everything for two seconds. But all its edges then saw summaries that kept nothing back, and flooded.

It now samples the work by child, as an edge does by tenant, and requires flooding of any child that stands out. That edge floods for 30 s, or twice as long each time, and charges the tenant as it runs the filters.
Its siblings may not begin to flood meanwhile. They are sent everything for the few seconds that the dear entries take to leave. If no child stands out and the bypass is still needed after four seconds, all must flood. This has unit tests, and has not been measured under load.

The samples also let it give up in the middle of a group, after 5 ms and 20 µs for each event. *Wrong guess:* that a look at the clock between groups would do, with a survey of the children afterwards. A group is now 512 events,
and 2,000 patterns that match nothing would have held a worker for most of a second.

| Not built | Why |
|---|---|
| An index for each child | Every event would be looked up seven times |
| Taking the child's entries out of the index at the relay | The relay would have to keep them, and go on applying their changes |
| A limit on the sum of a summary's estimated work | Most entries are never reached, and a tenant can make filters that only look selective |

## Later

Replays ran remainders on the relay's own thread, with only the limit of 20 µs an event. *Wrong guess,* when that failed a test of replays: that the edge's slices had lost their limit.
[They are now bounded](pauses-and-the-bypass.md#replays), and the defence above no longer takes a paused machine for dear filters.
