# An unlisted option of another broker is ignored

**How it showed.** A SUBSCRIBE option of another broker, such as `x-consumer-timeout`, is ignored if none of Weir's lists has it.

**Cause.** STOMP libraries and programs add harmless headers of their own, so unknown ones are not refused.

**Fix.** None yet.

**Test.** `Dialects.AnOptionThatNoListHasIsStillIgnored`, which is expected to fail.

**Found by** independent tests and reviews.
