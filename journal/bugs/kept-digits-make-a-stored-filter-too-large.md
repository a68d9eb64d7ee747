# Kept digits make a stored filter too large

**How it showed.** A filter of 676 bytes that 0.2.0 had stored, with forty tests `(x<1e308/2)=b`, locked its session out. No release had this.

**Cause.** The digits of [computed constants](arithmetic-on-large-constants-stalls-brokers.md) counted toward the limit on a compiled filter, twice in a range with one bound.

**Fix.** Those have no digits now, and an unused bound has none either. Written digits still take room, so a stored filter has twice the limit.

**Test.** `ALargeDouble.ThatIsComputedTakesNoMoreRoomThanASmallOne`.

**Cost.** None.

**Found by** an independent test of the fix for long headers.
