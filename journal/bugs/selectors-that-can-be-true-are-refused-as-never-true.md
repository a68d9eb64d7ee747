# Selectors that can be true were refused as never true

**How it showed.** `NOT (x IN (1, 'a') AND y = 2)` and `x IN (1, NULL)` got `invalid_filter`.

**Cause.** The writer of tests judged each part of an `IN` or a `BETWEEN` alone, and with the `NOT` that had been carried down to it.

**Fix.** The parser judges a whole test as it is written, and refuses it only if it can never be true.

**Test.** `Operands.OnlyATestThatCanNeverBeTrueIsRefusedAsSuch`.

**Cost.** None.

**Found by** an independent test of selectors.
