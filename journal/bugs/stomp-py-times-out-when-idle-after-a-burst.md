# Python's STOMP client timed out when it was idle after a burst

**How it showed.** After a handler had run for two heartbeat intervals, the library ended the connection although heartbeats kept
coming.

**Cause.** It keeps two line feeds that it reads together as the start of a frame, and counts no heartbeat until that frame ends.
[The NUL that ends it](stomp-py-loses-the-message-after-a-burst-of-slow-ones.md) came only before the next frame.

**Fix.** That client gets the NUL with each heartbeat. It counts the pair as one, whether it reads that alone or with others.
A single call of its handler that outlasts its own timeout still ends the connection, as with any broker.

**Test.** `test_pythons_client_counts_heartbeats_after_two_have_gathered`.

**Cost.** A client that is mistaken for Python's gets a NUL with its first heartbeat, and not only after two.

**Found by** an independent test of the clients.
