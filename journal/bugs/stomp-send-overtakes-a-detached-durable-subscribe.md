# A SEND overtook a durable SUBSCRIBE that the client had already left

**How it showed.** One connection sent a durable SUBSCRIBE, an UNSUBSCRIBE and a SEND without waiting. The event was saved before the
filter, and so the subscription never got it.

**Cause.** A SEND waits for the changes before it, but a subscription that was closing did not count as changing.

**Fix.** It now counts until its changes have been answered.

**Test.** `Stomp.ASendWaitsForADurableSubscribeThatTheClientHasAlreadyLeft`.

**Cost.** That SEND waits for one change.

**Found by** an independent tester of the clients.
