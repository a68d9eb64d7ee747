# Arithmetic in a list of mixed kinds was refused

**How it showed.** `(y + z) IN (2.5, '1')` got `invalid_filter`, although it can be true.

**Cause.** Each kind of member was judged alone, and arithmetic never equals a string.

**Fix.** If the list may hold a number, its other members are unknown.

**Test.** `Operands.ArithmeticMayBeInAListThatHasStringsToo`.

**Cost.** None.

**Found by** an independent test of selectors.
