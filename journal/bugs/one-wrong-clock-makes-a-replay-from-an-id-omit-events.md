# One wrong clock makes a replay omit events

**How it showed.** A primary's clock was two minutes slow for 20 events. A replay from an earlier ID silently omitted those, and the events before them. A clock that was 5 s fast had a replay from a new ID refused. One that was two hours fast had all history under a `keep` of one hour trimmed.

**Cause.** `EntryBuilder::stamp` lets times fall by over a minute, and `StartSearch` bisects them. A replay turns an ID into a time, which other primaries judge by their own clocks. `find_what_to_keep` trusts one clock.

**Fix.** None yet, and none has been tried. If times never fell, one clock that was far ahead would spoil all later ones. The stream could instead log each fall, and refuse a start that lies before it.

**Test.** `Keeping.AReplayFromAnIdDoesNotYetOutlastAClockThatWentBack` is expected to fail. The two forms with a fast clock have no test.

**Found by** an independent test of keys and replay.
