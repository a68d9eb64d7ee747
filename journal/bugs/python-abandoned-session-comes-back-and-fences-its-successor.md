# An abandoned Python session fenced its successor

**Found by** an independent test of the clients.

**How it showed.** A session was abandoned while a cancelled `subscriptions()` was waiting. It went on connecting, and took the name back.

**Cause.** `abandon` only dropped a reference to the native session, and the waiting thread had another.

**Fix.** `abandon` destroys the native session and its client, whoever still refers to the wrapper, and no thread waits for a listing.

**Test.** `test_what_is_abandoned_does_nothing_more` in `tests/end_to_end/client_rules.py`.

**Cost.** None.
