# `weir sub` altered an attribute that was not UTF-8

**How it showed.** `weir sub` showed U+FFFD for the bytes of an attribute's name or value that were not UTF-8, and confirmed the
event.

**Cause.** JSON has no such strings, and the form that payloads use already means a nested attribute.

**Fix.** A value is written `{"$hex": "e9"}` and a name `"$hex:e9"`, and `weir pub` reads both. Lone surrogates, as in Python,
were rejected because many JSON readers replace or refuse them. An array of bytes was rejected because `weir pub` would then take
a list of numbers for a string.

**Test.** `Events.KeepEveryByteOfAnAttribute`.

**Cost.** `weir pub` gives a new meaning to a nested key `$hex`, and to a key that begins with `$hex:`.

**Found by** independent tests and reviews.
