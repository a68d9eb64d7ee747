# The upgrade lets one number replace two text keys

**How it showed.** If under 0.2.0 one name stored two text keys that spell one number, such as the cells `1.1` and `1.10`, and
also that number as a typed key, the upgrade can drop the values of both texts.

**Cause.** A new event that is equal to two keys is refused, but a stored one is applied. Snapshots have values in any order, and
nothing marks their end, so the case is not seen in time.

**Fix.** A stored event that is equal to two keys replaces neither. While a snapshot is read, the events of a key with several forms are kept, and applied in the order of their IDs.

**Test.** `LastValuesTest.AnOldNumberReplacesNeitherOfTwoTextsThatItEquals`.

**Cost.** None.

**Found by** independent tests and reviews.
