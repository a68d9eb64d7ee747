# STOMP altered or omitted attributes without a sign

**How it showed.** A NUL arrived as U+FFFD, an attribute named `ack` was omitted, and version 1.0 lost padding and blank values.

**Cause.** A header cannot carry them.

**Fix.** Each such attribute is also given, percent-encoded, in the header `weir-attributes`.

**Test.** `Attributes.WhatAHeaderCannotCarryIsAlsoGivenExactly`.

**Found by** an independent test of the clients.

**Cost.** A message with such an attribute has one more header.
