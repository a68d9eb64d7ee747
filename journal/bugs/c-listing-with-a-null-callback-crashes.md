# A listing with a null callback crashed

**Found by** an independent test of the clients.

**How it showed.** `weir_subscriptions` ended the program when the reply came.

**Cause.** It was the one callback that was called unchecked.

**Fix.** It is checked, and so is the `payload` of `weir_read_event`.

**Test.** `Api.InCAListingNeedsNoCallback`.

**Cost.** None.
