# With a retired broker, a rebuild of etcd fenced older STOMP connections

**How it showed.** A connection with a `client-id`, made before the rebuild, was told `fenced` when it created a durable subscription.

**Cause.** A deletion is remembered by the broker that wrote it. A retired broker takes no part in a rebuild, so any deletion might have been forgotten.

**Fix.** The order to retire a broker writes the revision of the latest deletion into the membership, which every broker remembers. Only connections older than that are fenced. All older ones still are if a rebuild
itself retires a broker, or one has lost its disk, since nothing is then known of its deletions.

**Test.** `test_creates_a_subscription_if_a_broker_is_retired`, and the test before it.

**Cost.** That order lists some keys of etcd first.

**Found by** the developers, while they wrote [the design](../histories.md).
