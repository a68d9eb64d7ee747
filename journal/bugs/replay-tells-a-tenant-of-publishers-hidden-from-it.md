# A replay tells a tenant of events that are hidden from it

**How it showed.** A replay from the ID of an event outside the entitlement is accepted, while one from an unknown ID is refused.

**Cause.** The stream finds the ID without knowing the entitlement.

**Fix.** None yet. The stream should send the event back, for the edge to judge.

**Test.** `test_the_id_of_a_hidden_event_is_like_one_that_nobody_has` is expected to fail.

**Cost.** None.

**Found by** an independent test of the clients and tenants.
