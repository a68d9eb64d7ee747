# One wrong clock makes a replay omit events

**How it showed.** A primary's clock was two minutes slow for 20 events. A replay from an earlier ID silently omitted those, and the events before them. A clock that was 5 s fast had a replay from a new ID refused. One that was two hours fast had all history under a `keep` of one hour trimmed.

**Cause.** `EntryBuilder::stamp` lets times fall by over a minute, and `StartSearch` bisects them. A replay turns an ID into a time, which other primaries judge by their own clocks. `find_what_to_keep` trusts one clock.

**Fix.** A replay from an ID begins at that event's entry in its own stream, and uses no time there. A stream's state notes each fall of its times, and a start that lies within a fall is refused for as long as that is in the log.
If times never fell, one clock that was far ahead would spoil all later ones. An event is trimmed only once it is too old by the clocks of both holders.

A time that is over a second ahead of some primary's clock is refused, since that stream would omit events. But an ID is in the past. So each primary says what its clock shows while the ID is sought, and a stream that would
refuse is asked for the same moment by its own clock, less the round trips. Beginning at that stream's present would silently omit up to the clock's whole error.
Correcting every start was rejected, since a clock that is wrong now need not have been wrong then. A clock that is wrong without a fall cannot be told from a right one.

**Test.** `Keeping.AReplayFromAnIdOutlastsAClockThatWentBack`, `.ATimeThatAClockHasPassedTwiceIsRefused`, `.OneFastClockTrimsNothing`, `.AFastClockHasNoReplayFromANewIdRefused` and `.ThatReplayBeginsAtTheSameMoment...`.

**Cost.** After a clock has been far ahead, replays from the times that it skipped are refused until `keep` has passed. Once it has been set right, nothing says how old its IDs are, so they are refused until their time has come.
A corrected start can have a round trip of earlier events from the other streams. `QueryAnswer` has one more field.

**Found by** an independent test of keys and replay.
