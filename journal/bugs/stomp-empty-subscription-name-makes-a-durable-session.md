# An empty name made a durable subscription

**How it showed.** An empty `activemq.subscriptionName` made a session, and hid a real name in a synonym, so two subscriptions
became one.

**Cause.** The first header that was present counted, even if it was empty.

**Fix.** The first that is not empty counts. A SUBSCRIBE with only empty names is refused.

**Test.** `Dialects.AnEmptyNameDoesNotHideAnother` and `.ASubscribeThatAsksForWhatWeirLacksIsRefused`.

**Found by** an independent test of the clients.

**Cost.** A client that gave only an empty name must give a real one, or none.
