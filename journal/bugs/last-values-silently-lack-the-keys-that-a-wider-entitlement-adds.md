# Last values silently lack the keys that a wider entitlement adds

**How it showed.** A subscription with a snapshot and leaves was sent neither the values that a widening added, nor word of them.

**Cause.** A widening only moves the point from which live events are admitted.

**Fix.** The session's record notes which subscriptions with leaves have had a snapshot, and marks them when it is opened under a wider entitlement. The broker then sends SnapshotOutdated after each Opened, until the subscription is changed.
The library answers with a modify of its own, to the same selector, so the new snapshot is an ordinary one, and outlasts failovers and processes. A snapshot that the broker began would have needed a second way to confirm and resume one.

**Test.** `test_a_subscription_with_leaves_gets_the_keys_that_a_widening_adds` and `test_so_does_the_next_process_of_a_session_that_was_away`.

**Cost.** Each such subscription reads its values again after a widening, and its session's events wait meanwhile.

**Still open.** The library of 0.2.0 must ask for itself, as its documents say. It shows rows only with the answer to a change of its own, and would drop them as repeats if they came as events.
The only thing that a broker can tell it is to end, which would break every program that follows those documents. Nor did 0.2.0 store whether a subscription had had a snapshot, and one that never asked must get none.
So such a subscription is renewed only once it has asked this version for one. `test_a_released_client_does_not_yet_get_the_keys...` is expected to fail.

**Found by** an independent test of tenants.
