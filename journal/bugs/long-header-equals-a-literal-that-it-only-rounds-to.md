# A long header equals a literal that it only rounds to

**How it showed.** `x = 1e40` accepted the STOMP header 10^40 + 1. `x >= -(9.223372036854776e18)` missed the header that equals it.

**Cause.** A program kept only [a bound's place](range-rounds-a-long-header.md) beside two forms of its double. Sets had no places, and all numbers between the forms shared one.

**Fix.** Places are gone. Every literal of 2^63 or more keeps its digits in the program, in ranges and sets alike. A sign leaves them as written, and a computed constant has its exact value.
A summary excludes no such number, and the index leaves it to the program. The index's keys for integers had taken -2^63 - 1 for -2^63, which only the new test showed.
Refusing such headers would have refused the numbers of SIM cards, and refusing such literals would have refused `x < 1e300`.

**Test.** `LongWholeHeaders.AreComparedExactlyHoweverTheLiteralIsWritten`, the two before it, and `UnmergedSummary.ExcludesNoLongNumber...`.

**Cost.** The digits that such a literal was written with. `x <> 1e40` is checked only at the edge. A stored `card = 89990000000000000001` no longer takes that header's neighbours.

**Found by** an independent test of the earlier fixes.
