# A late STOMP ACK counted for the next subscription with the same id

**How it showed.** A client left one durable subscription, and used its `id` for another. It then acknowledged a message of the
first. If the second had been sent the same event, that and all before it were confirmed, and did not come again after a crash.

**Cause.** The `ack` header named only the event and the subscription's `id`.

**Fix.** Once a connection has freed an id, the `ack` headers of its later subscriptions carry a number, which an ACK must repeat.
An ACK of version 1.0 or 1.1 repeats only the `message-id`, so there that header carries it, but only for a durable subscription whose own id was used before.

**Test.** `Stomp.ALateAckDoesNotCountForTheNextSubscriptionWithThatId` and `Stomp.ALateAckOfAnOlderVersion...`.

**Cost.** The `ack` header of version 1.2, which clients must treat as opaque, may have a new part. A client of an older version that
uses an id again must cut that part off a `message-id` before it looks for repeats.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
