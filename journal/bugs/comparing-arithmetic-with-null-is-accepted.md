# Comparing arithmetic with NULL was accepted

**How it showed.** `reply-to <> NULL` and `ask - bid = NULL` were acknowledged, and never delivered anything.

**Cause.** A comparison with NULL was refused only if its other side was a bare attribute.

**Fix.** It is refused for arithmetic and conditions too, as are `BETWEEN`, `IN` and `NOT IN` where the NULL keeps them from ever being true. Stored filters are
spared.

**Test.** `Operands.ComparingWhatIsComputedWithNullIsRefusedUnlessItIsStored`.

**Cost.** A program that sends such a selector now gets `invalid_filter`.

**Found by** an independent test of selectors.
