# A standby answered `duplicate` for a forbidden event

**Found by** a test of standby publishers.

**How it showed.** The holder was told `forbidden`, and its standby `ok`, for the same event.

**Cause.** A standby answers such events itself, and did not know the entitlement.

**Fix.** The first StandingBy carries the entitlement, and the library checks it as the broker does. Sending the standby's events to the broker for checking
would have doubled the feed's traffic.

**Test.** `OfATenant.test_a_standby_refuses_what_the_entitlement_forbids_as_the_holder_does`.

**Cost.** A tenant that may publish can read the text of its own entitlement. Before, it could only try events against it.
