# Cells lost their spaces

**How it showed.** `weir pub --csv` dropped the spaces around an unquoted cell, and read a CRLF inside quotes as LF, even in a
payload.

**Cause.** The reader took `a, b` to mean `a,b`, as many tables do, and was given lines without their endings. But Python's `csv`
module, for one, does not quote a value for its spaces.

**Fix.** The header shows which kind of table it is. If it has such spaces, they are layout. Otherwise `$payload` keeps them, and
text that has them is refused, unless `--trim` is given. Always keeping them was rejected,
since a stray space would then hide a row from its filter in silence. Quotes now keep every byte, except that in a table whose
lines end in CRLF, a cell of no declared type reads as it would if they ended in LF.

**Test.** `Csv.TheSpacesAroundTextAreKeptOrTheRowIsRefused` and `.QuotesKeepACarriageReturn...`.

**Cost.** A table with a tidy header and stray spaces around its text needs `--trim`.

**Found by** independent tests and reviews.
