# `weir sub` alters an attribute that is not UTF-8

**How it showed.** `weir sub` shows U+FFFD for the bytes of an attribute's name or value that are not UTF-8, and confirms the
event. Payloads are exact.

**Cause.** JSON has no such strings, and the form that payloads use already means a nested attribute.

**Fix.** None yet.

**Test.** `Events.StillLoseTheBytesOfAnAttributeThatIsNotUtf8`, which is expected to fail.

**Found by** independent tests and reviews.
