# CSV joined rows, and took other digits for text

**How it showed.** A column whose header ended with LF, and whose rows ended with CR, was published as one event with the text `1\r2\r3`. The cell `１２３` became text, which no test on numbers accepts. Both exited 0.
A file with nothing but CR was refused already, though the message blamed its encoding.

**Cause.** Only the header was searched for a carriage return. The check that refuses `1,5` and `$3` knew only ASCII digits.

**Fix.** A carriage return outside quotes ends the table with an error, since the rows after it cannot be told apart. That check now reads full-width characters, and the digits of nineteen other scripts, as their ASCII twins.
Converting such numbers was rejected: a cell is also text, and its text must not change.

**Test.** `Csv.ACarriageReturnThatMayEndARowStopsTheTable` and `Csv.ANumberInOtherDigitsIsRefusedUnlessItsColumnIsText`.

**Cost.** A cell with a lone carriage return must be quoted, and a column of such digits needs the type `string`.

**Found by** a reproduction, after an independent test of `weir pub` gave the lead.
