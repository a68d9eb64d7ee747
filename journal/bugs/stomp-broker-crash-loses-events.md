# A broker's crash lost a durable STOMP subscriber's events

**How it showed.** A subscriber with `ack:auto` was behind when its broker was killed. It read its socket to the end and
resumed, and 2,200 of 3,000 events never came.

**Cause.** A message was confirmed once `send()` had taken it. The kernel's send buffer holds megabytes, and dies with the
broker.

**Fix.** A message is confirmed only once the client's TCP has acknowledged it, which the gateway learns from `SIOCOUTQ`. Under
TLS the whole record must have been acknowledged.

**Test.** `Stomp.AMessageIsConfirmedOnlyOnceTheClientsMachineHasIt`, and
`test_what_was_still_in_a_killed_brokers_socket_comes_again` in `tests/end_to_end/stomp_test.py`.

**Cost.** No event tells of a TCP acknowledgement, so a socket is polled while a checkpoint waits, every 1 to 500 ms. A change
to such a subscription now waits for that acknowledgement, which a client's kernel may delay by some 40 ms.

**What failed.** The first version of the test stopped reading when it failed to write a heartbeat, and lost what was in its own
receive buffer. A broker cannot see whether that has been read, so `docs/stomp.md` keeps this exception for `ack:auto`.

**Found by** the independent review of `6f17164`.
