# Headers just above 2^63 still equal each other

**How it showed.** `a = b` accepted the headers 9223372036854775809 and 9223372036854775810.

**Cause.** The [fix for long headers](range-rounds-a-long-header.md) left out the double 2^63, which the largest integers round to as well.

**Fix.** At that double, places run away from zero, and integers' residuals toward it.

**Test.** `LongWholeHeaders.AreComparedWithABoundByAllTheirDigits`.

**Cost.** None. Places have since [given way to digits](long-header-equals-a-literal-that-it-only-rounds-to.md).

**Found by** an independent test of that fix.
