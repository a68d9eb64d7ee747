# Durable STOMP subscriptions that were closing counted against the limit

**How it showed.** A connection with 64 durable subscriptions left one and at once made another. It was ended with `quota_exceeded`.

**Cause.** A subscription keeps its native client until the cluster has closed it, and the limit counted native clients.

**Fix.** At the limit, a frame that needs another waits for those that are closing, and is refused only if none is.

**Test.** `Stomp.ADurableSubscriptionThatIsClosingIsWaitedForAtTheLimit`.

**Cost.** That frame, and those behind it, wait for one round trip.

**Found by** an independent tester of the clients.
