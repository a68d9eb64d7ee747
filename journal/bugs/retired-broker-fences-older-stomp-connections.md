# With a retired broker, a rebuild of etcd still fences older STOMP connections

**Status: open.**

**How it shows.** A connection with a `client-id`, made before the rebuild, is told `fenced` when it creates a durable subscription. Connecting again mends it.

**Cause.** A deletion is remembered by the broker that wrote it. A retired broker takes no part in a rebuild, so a deletion may have been forgotten.

**Why it is not fixed.** No fix has been tried. Ignoring retired brokers could bring a deleted subscription back. A broker would have to hand on what it remembers as it retires.

**Test.** `test_cannot_yet_create_a_subscription_if_a_broker_is_retired` in `stomp_etcd_loss_test.py` is expected to fail.

**Found by** the developers, while they wrote [the design](../histories.md).
