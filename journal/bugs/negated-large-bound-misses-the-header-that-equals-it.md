# A computed large bound misses the header that equals it

**How it showed.** `x >= -(1e23)` missed the whole header that equals the bound. Looking further, `x >= 1e23` passed for lying within the entitlement `x > 9.9999999999999992e22`, which is the same double.
No release had either.

**Cause.** The [fix for long headers](range-rounds-a-long-header.md) gives only a literal a place, and implication took two places for two numbers.

**Fix.** A bound without a place equals both forms of its double. Implication ignores places.

**Test.** `LongWholeHeaders.EqualAComputedBoundInEitherOfItsForms` and `ALargeDouble.EscapesNoRestrictionByBeingWrittenInAnotherForm`.

**Cost.** A long header between the two forms could pass an entitlement, and a computed bound was still wrong at 2^63. [Keeping the digits](long-header-equals-a-literal-that-it-only-rounds-to.md) has replaced this fix.

**Found by** an independent test of that fix.
