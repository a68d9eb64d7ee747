# A range rounds a long header

**How it showed.** `card <= 1e19` accepted the STOMP header `10000000000000000001`. `card = holder_card` accepted two such headers that differed.

**Cause.** A whole number beyond 64 bits is stored as its text and its nearest double, and only the double was compared.

**Fix.** The double stays, since it is stored and is every index's key. Indexes already leave a tie with so large a bound to the filter's program, which now breaks it by the digits.
A program has no room for a bound's digits. It keeps where the bound lies beside the double's shortest form and its exact value, and finds the same for the header.
Comparing with the exact value alone was a wrong guess: `1e23` is not exactly its double. Making such a header only a string would have had `card > 0` miss it.

**Test.** `LongWholeHeaders.*`.

**Cost.** A tie prints the double twice, which a filter's estimate of work does not count. A bound that is written in neither form can still tie with its near neighbours.
Headers of over 80 digits, and arithmetic, use the double.

**Found by** a review of the documents and the journal.
