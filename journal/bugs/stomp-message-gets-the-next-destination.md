# A STOMP MESSAGE named a destination that it did not match

**How it showed.** A subscription to `/topic/>` was replaced, or resumed, with `/topic/orders`. The events without a `destination` that were
still owed under the old filter arrived with `destination:/topic/orders`.

**Cause.** Such an event is given its subscription's destination, and that changes before the filter does.

**Fix.** It is given `/topic/>` unless the subscription's destination is one that matches every event.

**Test.** `Stomp.AnEventWithoutADestinationIsNeverGivenOneThatItDoesNotMatch`.

**Cost.** None.

**Found by** an independent tester of the clients.
