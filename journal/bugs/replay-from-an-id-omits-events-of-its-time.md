# A replay from an ID left out other publishers' events of the same time

**How it showed.** Three publishers of one stream sent bursts. `weir sub --from ID` lacked some of the others' events that had exactly that event's time, though `--from TIME` had them.

**Cause.** [An earlier fix](replay-from-an-id-in-a-burst-delivers-earlier-events.md) began the ID's stream at the ID's entry. Several entries of a burst share one time, so those before it were skipped.

**Fix.** If the event before that entry has the same time, the primary searches on for the first entry with it. `ExactStart` already drops the publisher's own earlier events, up to the ID's entry.
The ordinary search by time was not used, since it refuses a time that the clock has passed twice, and an ID is unambiguous even then.

**Test.** `Replaying.AnIdInABurstHasOtherPublishersEventsOfItsTime`.

**Cost.** A second binary search for such an ID. It is refused if the start of its burst has been trimmed.

**Found by** an independent check of recorded requests.
