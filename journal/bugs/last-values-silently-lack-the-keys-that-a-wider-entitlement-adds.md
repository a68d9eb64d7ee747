# Last values silently lack the keys that a wider entitlement adds

**How it showed.** A subscription with a snapshot and leaves was sent neither the values that a widening added, nor word of them.

**Cause.** A widening only moves the point from which live events are admitted.

**Fix.** None yet. It needs a snapshot that the broker begins, which the protocol lacks. Asking for a snapshot again gives the values.

**Test.** `test_a_subscription_with_leaves_gets_the_keys_that_a_widening_adds` is expected to fail.

**Found by** an independent test of tenants.
