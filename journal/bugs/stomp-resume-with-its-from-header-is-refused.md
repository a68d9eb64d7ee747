# Resuming with the same `from` header was refused

**How it showed.** A client that repeated its SUBSCRIBE with `open:resume` got an ERROR.

**Cause.** The gateway passed the start on, and a replay needs a new session.

**Fix.** With `open:resume` the start is left out, so the subscription goes on where it stopped.

**Test.** `OverStomp.test_a_durable_subscription_is_resumed_with_the_start_that_it_was_made_with`.

**Found by** an independent test of the clients.

**Cost.** With `open:resume`, a `from` that has changed is ignored too.
