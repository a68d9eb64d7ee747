# A replay tells a tenant of events that are hidden from it

**How it showed.** A replay from the ID of an event outside the entitlement was accepted, while one from an unknown ID was refused.

**Cause.** The stream found the ID without knowing the entitlement.

**Fix.** The stream sends the event back, with any value that it replaced, since a leave shows that ID too. The edge judges them by the present entitlement and
by that of their time.

**Test.** `test_the_id_of_a_hidden_event_is_like_one_that_nobody_has`.

**Cost.** A tenant cannot start from an ID that it saw under an earlier entitlement, or only in a snapshot after a widening. It can start from that event's time.

**Found by** an independent test of the clients and tenants.
