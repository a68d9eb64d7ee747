# The least integer as a header differs from a native one

**How it showed.** `x > -9.223372036854776e18` accepted the header -9223372036854775808, but not the native integer. No release had this.

**Cause.** [The fix for long headers](long-header-equals-a-literal-that-it-only-rounds-to.md) knew a long number by its size and its lack of a residual. The least integer has both. That fix's test had the same mistake.

**Fix.** A header with just those digits is compared as the integer that it is.

**Test.** `LongWholeHeaders.DoNotIncludeTheLeastInteger`.

**Cost.** None.

**Found by** an independent test of that fix.
