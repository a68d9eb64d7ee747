# An unlisted option of another broker was ignored

**How it showed.** A SUBSCRIBE with `x-consumer-timeout`, or with a misspelt `selctor`, got its RECEIPT, and the header had no
effect.

**Cause.** Weir listed what it refused, and no such list can be complete.

**Fix.** Weir lists what it accepts: STOMP's headers and its own, tuning, and what libraries add to describe a frame or its
sender. The old list remains for its better messages.

**Test.** `Dialects.AnOptionThatNoListHasIsRefused`.

**Cost.** A program that puts a header of its own in SUBSCRIBE must leave it out. It never had an effect.

**Found by** independent tests and reviews.
