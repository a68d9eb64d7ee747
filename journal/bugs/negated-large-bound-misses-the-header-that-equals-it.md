# A computed large bound misses the header that equals it

**How it showed.** `x >= -(1e23)` missed the whole header that equals the bound. Looking further, `x >= 1e23` passed for lying within the entitlement `x > 9.9999999999999992e22`, which is the same double.
No release had either.

**Cause.** The [fix for long headers](range-rounds-a-long-header.md) gives only a literal a place, and implication took two places for two numbers.

**Fix.** A bound without a place equals both forms of its double. Implication ignores places.

**Test.** `LongWholeHeaders.EqualAComputedBoundInEitherOfItsForms` and `ALargeDouble.EscapesNoRestrictionByBeingWrittenInAnotherForm`.

**Cost.** A filter that writes its entitlement's bound in the double's other form can still get a long header that lies between the two forms.

**What is left.** At 2^63, having no place means the exact value, which the least integer needs. So `x >= -(9.223372036854776e18)` misses the header -9223372036854776000, which 0.2.0 accepted.
`LongWholeHeaders.StillMissAComputedBoundAtTheEdgeOfTheIntegers` is expected to fail.

**Found by** an independent test of that fix.
