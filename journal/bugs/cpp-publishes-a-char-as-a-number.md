# C++ published a `char` as a number

**How it showed.** `set("side", 'B')` published 66, which `side = 'B'` missed.

**Cause.** A `char` converts to the integer of a `Value`. Java had the same fault.

**Fix.** `Event::set` takes a `char` for a string of one byte.

**Test.** `Event.ACharacterIsAStringAndASmallIntegerIsNot`.

**Cost.** A program that kept numbers in a `char` must cast them.

**Found by** an independent test of the clients.
