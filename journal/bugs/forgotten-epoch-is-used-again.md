# A forgotten epoch's number was used again

**How it showed.** It was known as a gap since [seed 1019492](../bugs-found-by-simulation.md), but no seed had shown harm. A story now does. A primary
begins an epoch and loses power, and etcd is wiped. The log moves on without it, and later returns to it. A subscriber that was away then
misses four acknowledged events, and is told nothing.

**Cause.** A power cut may keep an epoch's first entries and lose the record of its placement, which lies before them in the journal. That has
become likelier since a restart reads on past a bad record. If etcd loses the placement too, the next epoch gets the same number. The old entries then have the
offsets of the new ones, so their broker takes them for the log's history and does not fetch the real ones.

**Fix.** The first change of a placement after a rebuild of etcd skips ten epochs for each rebuild since that placement was written, and 499 at most. A proposal that was made before
the rebuild is raised likewise when it is sent again.

**Test.** `PowerCut.LeavesNoEntriesThatPassForThoseOfALaterEpoch`. It writes the torn journal by hand, because a random power cut seldom leaves exactly that.

**Cost.** Epochs are no longer consecutive across a rebuild. No format changes.

**Found by** an independent checker of the promises, who followed up a known gap.
