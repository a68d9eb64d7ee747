# Java's abandon hung behind a blocked handler

**Found by** an independent test of the clients.

**How it showed.** `abandon()` never returned, nor did an interrupted `close()` or a shutdown hook.

**Cause.** Freeing the native channel waited for the running callback.

**Fix.** Publishers, sessions and clients have `abandon`, which does not wait, and Java uses only that. It releases the channel before it drops any event, so
Java's own holding back of confirmations is gone.

**Test.** `Api.ABlockedCallbackHoldsUpNeitherSignsOfLifeNorProgressNorAbandoning`.

**Cost.** A handler that has begun may still be running when `abandon()` returns.
