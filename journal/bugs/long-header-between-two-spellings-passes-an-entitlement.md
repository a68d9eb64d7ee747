# A long header between two spellings passes an entitlement

**How it showed.** Under the entitlement `x <> -9.223372036854776e18`, a filter that spelled the same double otherwise got the very header that was excluded.

**Cause.** The proof that a filter lies within its entitlement compared doubles, but a whole header is compared by its digits. Comparing only digits is wrong for native doubles.

**Fix.** The proof has both. Long whole numbers get a stretch of the line to themselves, which is in the order of [their digits](long-header-equals-a-literal-that-it-only-rounds-to.md).

**Test.** `LongWholeHeaders.EscapeNoRestrictionBetweenTwoSpellingsOfADouble`.

**Cost.** A range with one bound has two spans in a proof.

**Found by** an independent test of the earlier fixes.
