# Cells lose their spaces

**How it showed.** `weir pub --csv` drops the spaces around an unquoted cell, and reads a CRLF inside quotes as LF.

**Cause.** The reader takes `a, b` to mean `a,b`, as many tables do, and is given lines without their endings.

**Fix.** None yet.

**Test.** `Csv.AnUnquotedCellStillLosesTheSpacesAroundIt`, which is expected to fail.

**Found by** independent tests and reviews.
