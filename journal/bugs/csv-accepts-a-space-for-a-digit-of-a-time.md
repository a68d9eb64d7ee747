# A space passed for a digit of a time

**How it showed.** `2027-01-08T 9:30:00Z` was read as 09:30, although the lost digit may have been a 1.

**Cause.** `strptime` skips spaces before each field, so the check of the length passed.

**Fix.** The date and the time may hold only digits and their separators.

**Test.** `Csv.DeclaredTypesAreKeptOrTheRowIsRefused`.

**Cost.** None.

**Found by** an independent test of [the earlier fix](csv-impossible-times-become-other-times.md).
