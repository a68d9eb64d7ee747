# A malformed start of a replay was called `data_lost`

**How it showed.** `weir sub --from 09:30` ended with `data_lost`: "no event with that ID is kept".

**Cause.** The text is a well-formed ID, that of event 30 of a publisher named `09`. `weir sub` knew a few forms of time without a zone. Python and the STOMP
gateway knew none, so that even `2027-01-08T09:30:00+01:00` passed for an ID there.

| Option | Verdict |
|---|---|
| Refuse such text in each client | Not built. It takes three parsers that must agree, misses the released clients, and refuses the real IDs of a publisher named `09` |
| Let the broker judge it, once it has not found the event | **Kept.** One rule serves every client, and no replay that worked is refused |

**Fix.** An ID that no event can have, since its name has a space or its number is zero, is refused at the Open. One that is not found, and reads like a time,
ends with `invalid_request` too.

**Test.** `Replaying.AStartThatCanOnlyBeAMistakeIsNotCalledALoss`.

**Cost.** One of the first 99 events of a publisher whose name has only digits and the punctuation of dates is called malformed once it has been trimmed.

**Found by** an independent trial as a user.
