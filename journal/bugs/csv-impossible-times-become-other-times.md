# Impossible times became other times

**How it showed.** `09:30:61Z` was saved as 09:31:01, and the zone `+99:00` was accepted. `weir sub --from` took what `date -Ins`
and `date -Iminutes` print for an event's ID.

**Cause.** `read_time` trusted `strptime`, and `--from` took for an ID almost any time that it could not read.

**Fix.** Lengths, seconds and zones are checked. A comma before the fraction, a lower-case `z` and a time with no seconds are read. Text
that begins as a time is never an ID.

**Test.** `Csv.DeclaredTypesAreKeptOrTheRowIsRefused`.

**Found by** an independent test of the clients, and a review.

**Cost.** A row with such a time, which used to be accepted, is refused.
