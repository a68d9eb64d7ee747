# A fatal filter crashed every relay

**How it showed.** In the promise check with seed 41102 and the shape `keys`, one filter crashed all five brokers within 0.4 s. None named a session, so none was put in quarantine. Nothing was lost.
With one session alone, it crashed four of five brokers in one site, and five of nine in three sites. Version 0.3.0 lost one of three, and one of five.

**Cause.** Since [summaries carry remainders](../remainders-in-summaries.md), a relay ran its edges' patterns before any edge did. A relay knows no sessions, so it could blame none.
Its streams then went to other relays, which had the same summaries and were sent the same event.

**Why no test saw it.** `fatal_session_test.py` has an innocent session that wants everything, at the same broker. The relay therefore matched nothing for that edge.
The promise check meets the bug only if the fatal session's edge is not flooding, and small sites soon flood.

| Option | Verdict |
|---|---|
| Send no remainders to a relay that replaces a dead one | It fails, since the streams go to relays that have the whole summary already |
| Have the dying relay name the edge, which then floods | It is the way to keep the gain, and would cost a relay and an edge. It needs markers in the relay's workers, and a switch of summary that is quicker than a failover. Not built |
| Have every relay send everything for a while after a peer dies | Every failure would cause a flood, and the filter would still cost two brokers |
| Leave out only the patterns | That would pass the test, whose planted bug is in a pattern, and mend nothing else |
| **Send only the terms and the `NOT IN` tests, as 0.3.0 did** | Chosen. It only widens the entries |

**Fix.** Whole remainders are now behind the setting `relays_run_filters`, which is off. Half of the simulator's runs turn it on.

**Test.** `UpstreamTest.AnEdgeSendsItsRelaysNoPatternByDefault`. On real processes, `tests/known_issues/fatal-filter-crashes-every-relay control` loses one broker, and five with the setting.

**Cost.** By default the gains of [that entry's table](../remainders-in-summaries.md#what-it-gains) are gone, except for `NOT IN`. On four families of filters an edge again pulls 8 to 20 events for each that it wants, or floods.
Edges in sites of up to four brokers mostly flood anyway. This was not measured again.

**Wrong guess.** The first reproduction used the test's two neighbours, and lost only one broker of five. That seemed to clear the relays.

**What is left.** A bug in the index's tables, or in arithmetic that is indexed as a term, still crashes relays and is blamed on nobody, as in 0.3.0.

**Found by** the promise check.
