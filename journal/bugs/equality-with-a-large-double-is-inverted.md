# Equality with a large double is inverted

**How it showed.** `x = 1e40` missed that very double, and `x <> 1e40` took it. No release had this.

**Cause.** The [fix for long headers](range-rounds-a-long-header.md) gave large literals a place, which sets must drop. The parser dropped it, but the fast path for plain selectors did not.

**Fix.** The place is dropped where every set is written.

**Test.** `ALargeDouble.EqualsItsLiteralInEveryKindOfTest`.

**Cost.** None.

**Found by** an independent test of that fix.
