# Filters that are given with `accept_gap` apply from the gap

**Status: stands.** The process that accepts a gap may give all the session's filters, which replace the stored ones there. One restore is accepted once.

**Problem.** A restored session has its backup's filters. The advice was to accept the gap and set them again, but a change takes effect only once the backlog has been
read. With `n < 0` stored and `n > 0` given, a session got `[-1, -2]` where `[1, 2]` was owed. The process that ran through the restore cannot give the filters back,
since only a new process accepts a gap, and an absent session has no process at all.

## How the filters are given

| Option | Verdict |
|---|---|
| In the Open itself | Not built. A frame bounds their number, and they would need their own compiling, quotas and answers |
| As one batch, like a replay's first filters | Not built. That stops at 256, and a session may have 50,000 |
| Drop the stored filters at the Open, and take ordinary changes | Not built. One typing mistake would destroy them |
| Add them to the stored ones, and remove the rest at the end | Not built. The log would have to say which were given, and a tenant at its quota has no room for both |
| The first N changes, in batches at the stored offsets. The first batch drops the stored filters, and the last ends the stop | **Kept.** The pipeline does the work, and each binding passes one number |

Between those batches the session stays stopped for every other process, and `needs_filters` keeps any from going on with half of them. The batches wait for no
fence, since no event is sent until the session has been opened again. They are not charged to the tenant's rate of changes, which could otherwise refuse a large session for ever.

A snapshot cannot be had as of the gap. Answering at the gap and sending the snapshot later would break "a snapshot is as of its answer". So such a batch is stored
but not taken, and the client sends it again as ordinary changes. That needs all in one batch, which limits snapshots to 256 filters.

`gap_filters` is sent in place of `accept_gap`, so a broker of 0.3.0 accepts nothing.

## Where the gap is

*Wrong guess:* that the stored offsets of a stopped session are its gap. They were wrong in both directions.

- A session that was told at once, because its process proved the loss, is still before the events that the backup holds. The accepting process is therefore first
  sent those under the stored filters, as far as the last `Settled` note.
- A session in doubt read on until it met an event, and its replay leaves out what its filters reject. It so passed the very events that the given filters want, unless
  the stream happened to have a break too. It now stops at that offset whether or not an event is there.

A session that had no filter in the backup had no offsets, and held nothing back. It is given the offsets of the next section.

## Accepting once

A session was told for its group's break, and again at each stream's. A stream's break may be found after the session has accepted.

| Option | Verdict |
|---|---|
| Read on to every stream's break before telling | It was built, and is deleted. It is what passed those events, and it cannot serve a process that is told at once |
| Match the breaks by their ids or numbers | Not built. It misses a range that was trimmed while the group was gone, and clocks would decide |
| Note the streams' offsets when the session is told | Not built. A running process is told before the streams have started |
| Let the group log the offsets at the first fence after its break | **Kept.** Being told of the break means that any earlier event may be missing, and accepting covers exactly those |

**Cost.** A session that has accepted is not told again if one of those earlier events is given up later. A session without filters holds the streams back after a restore, as the
others do. `weir sub --accept-gap FILTER` now removes the session's other subscriptions. A client of 0.3.0 cannot go on with a session whose filters are known to be wrong.
Any answered change that a forgotten process had made counts as proof, even one that changed nothing.

**What cannot be fixed.** If the process that made a lost change has exited, nothing shows that there was one. The session is told that it may lack changes, and a bare
`accept_gap` keeps the backup's filters.

**Tests.** `GapFilters.*`, `AcceptingOnce.*`, `tests/end_to_end/gaps_test.py` and `tests/model/gap.pml`, which holds in 300 states and breaks with each of six shortcuts.
