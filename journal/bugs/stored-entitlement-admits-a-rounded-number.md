# A stored entitlement admits a rounded number

**How it showed.** `card = 89990000000000000001`, stored by 0.1.0, admitted every number that rounds to the same double. `secret IS NULL` with a Cyrillic letter admitted everything.

**Cause.** See [misleading input](../misleading-input.md). Neither had a second reading.

**Fix.** A stored entitlement admits only what its second reading does too. In that, such a number equals only a value that also has its digits. A lookalike name can admit
too much only by being absent, so it now counts as absent only if the plain name is too. Refusing these entitlements would have stopped a working tenant at an upgrade.

**Test.** `StoredEntitlement.*`.

**Cost.** A native double that is only the nearest to such a number is no longer admitted.

**What is left.** Lookalikes other than Cyrillic, Greek and wide letters and curly quotes have no plain name. `weir tenant list` reports them all.

**Found by** a review of the documents and the journal.
