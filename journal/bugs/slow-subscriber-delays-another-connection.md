# A session waited for another connection's backlog

**How it showed.** Two sessions came back together. One was far behind and read nothing. The other was owed one event, and waited
while the broker replayed the whole backlog to nobody.

**Cause.** The two shared a replay group, whose cursor starts where the earliest member is. Nothing moved the cursor when that
member left.

**Fix.** When a group loses members, its cursor skips to where the earliest remaining one is. A group also measures its pace every
50 ms. If there is a place for another group, it releases the connections that it would take more than four such periods to reach.

**Test.** `UnequalReturns` in `tests/sim/stories/stalled_flows_test.cpp`.

**Cost.** Sessions that are far apart share less, so a range of the log may be read more than once. A skip throws away the batches
that were in flight.

**What failed.** Skipping alone left a wait of 1.5 s on a busy machine, which is how long it took to fill the slow client's 32
MiB. Grouping by the number of entries behind was not built, because entries differ too much in size.

**Found by** the independent review of `6f17164`.
