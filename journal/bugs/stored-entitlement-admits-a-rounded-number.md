# A stored entitlement admits a rounded number

**How it showed.** `card = 89990000000000000001`, stored by 0.1.0, admits every number that rounds to the same double.

**Cause.** See [misleading input](../misleading-input.md). A lookalike letter has no second reading either.

**Fix.** None yet. Refusing it would stop a working tenant at an upgrade. `weir tenant list` says that it should be replaced.

**Test.** `StoredEntitlement.StillAdmitsWhatItsRoundedNumberEquals` is expected to fail.

**Found by** a review of the documents and the journal.
