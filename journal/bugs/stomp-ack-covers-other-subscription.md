# One STOMP 1.0 ACK consumed another subscription's messages

**How it showed.** A client acknowledged one event on one durable subscription. A second subscription had that event too, and
lost it and the 99 before it.

**Cause.** An ACK of version 1.0 has only a `message-id`, which was the same for both, so the gateway applied it to every
subscription.

**Fix.** An ACK applies to one subscription. In version 1.0, each subscription with ACKs but the first has its id added to its
`message-id` headers. In later versions an ACK that could be for several is refused.

**Test.** `Stomp.AnAckOfVersionOneCoversOnlyTheSubscriptionThatGotTheMessage` and
`Stomp.ALaterVersionsAckMustSayWhichOfSeveralSubscriptionsItIsFor`.

**Cost.** Such a `message-id` is the event's ID followed by a space and the subscription's id.

**Found by** the independent review of `6f17164`.
