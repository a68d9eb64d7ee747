# A space after a comma hid a row from its filter

**How it showed.** With `--types venue:string`, the row `AAB, north` was published with the space, so `venue = 'north'` missed it.
No release had this bug.

**Cause.** [The earlier fix](csv-trims-unquoted-cells.md) took the type to mean that the spaces belong to the value. People also
give it only to keep leading zeros.

**Fix.** Such a row is refused whatever its type, until the cell is quoted or `--trim` is given.

**Test.** `Csv.TheSpacesAroundTextAreKeptOrTheRowIsRefused`.

**Cost.** A table whose strings do have spaces around them must quote those.

**Found by** an independent test of that fix.
