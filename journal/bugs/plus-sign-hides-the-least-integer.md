# A plus sign hid the least integer

**How it showed.** `+x < 0` missed an event whose `x` was -9223372036854775808.

**Cause.** A plus sign was compiled as two negations, and the first overflowed.

**Fix.** It is compiled as a multiplication by one, which also needs a number and cannot overflow.

**Test.** `Operands.APlusSignCannotOverflow`.

**Cost.** None.

**Found by** an independent test of selectors.
