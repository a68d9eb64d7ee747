# `weir pub` refused the infinity that `weir sub` prints

**How it showed.** An event with an infinite double was printed with `1e999`, and could not be published again.

**Cause.** The reader took that for a number that does not fit a double.

**Fix.** Just the two spellings that `weir sub` prints are read as infinities. Any other number that overflows is still refused, since it would come out altered.

**Test.** `Events.ComeBackAsTheyWentIn`, and `test_what_goes_in_by_any_door...`, which no longer spares this door its infinities.

**Cost.** None.

**Found by** reading the two commands side by side.
