# Codes in a table or a STOMP header arrived as other numbers

**How it showed.** `weir pub --csv` saved the CUSIP 92343E102, and subscribers got 9.2343e+106. 12345678901234567.5 was rounded,
and -0 lost its sign. In JSON, 1700000000123456800.0 was accepted as a double that ends in 768.

**Cause.** `set_untyped` showed the number whenever JSON's grammar allowed the text. `loses_whole_digits` took a double's shortest
form for its value.

**Fix.** The number is shown only if the text is written as programs print one and every digit is kept. Filters still see both
values. A number that is written out to its units must be exact. Showing the text unless it is the shortest form was rejected,
because a price of 101.50 would then reach running programs as a string.

**Test.** `Untyped.ApplicationsAreShownOneValueAndCanAskForTheText` and `Events.AreRefusedRatherThanAltered`.

**Cost.** `1e3` now arrives as a string, unless its column has the type `float`.

**Found by** an independent test of the clients.
