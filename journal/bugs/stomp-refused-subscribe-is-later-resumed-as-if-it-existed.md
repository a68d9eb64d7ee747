# A refused SUBSCRIBE was later resumed

**How it showed.** After a durable SUBSCRIBE was refused, `open:resume` succeeded and gave none of the missed events, and
`open:create` failed.

**Cause.** The session is made before its filter is saved, and stayed behind without one.

**Fix.** The edge takes a STOMP session with no filter not to exist. The gateway also deletes a session that a refused SUBSCRIBE
made.

**Test.** `OpenModes.test_a_session_that_never_got_its_filter_is_no_stomp_subscription` and
`Stomp.ARefusedSubscribeDeletesOnlyASessionThatItHasMade`.

**Found by** an independent test of the clients.

**Cost.** A refused SUBSCRIBE that made a session takes one more write, to delete it.
