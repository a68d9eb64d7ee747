# One filter and one long string stalled every broker

**How it showed.** A filter of 700 patterns and an event with a string of 1 MiB held a broker's thread for about 3.5 s, again and
again.

**Cause.** A tenant's share of long searches was tested only before a check, and a check could not be interrupted. The estimate
for such a search was also several times too low.

**Fix.** A `LongCheck` can stop between any two tests of a filter and go on later. Each slice counts as its estimate or its
measured time, whichever is more. A live session that runs out of its share falls behind, and its replay carries the check from
turn to turn.

**Test.** `LongCheck.*` compares interrupted checks with whole ones.
`DispatcherTest.OneFiltersSearchesOfALongStringAreSpreadOverTheTurnsOfAReplay` counts the turns.

**Cost.** Such a session gets the event later than before, since the work done live is repeated in its replay.

**What failed.** At first each turn of the replay went back through the index to reach the unfinished check. The index read the
whole string each time, which took longer than the slice. The replay now keeps its unfinished checks, and returns to the index
only when they are done.

**Found by** the independent review of `6f17164`.
