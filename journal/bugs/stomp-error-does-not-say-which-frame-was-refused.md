# An ERROR did not name its frame

**How it showed.** An ERROR that came from the end of a session or publisher had no `receipt-id`.

**Cause.** Those paths passed on the frame's number alone.

**Fix.** They pass on its whole receipt.

**Test.** `Stomp.AnErrorThatEndsASessionOrAPublisherNamesItsFrame`.

**Found by** an independent test of the clients.

**Cost.** None.
