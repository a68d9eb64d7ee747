# Python's STOMP client times out when it is idle after a burst

**How it showed.** After a handler had run for two heartbeat intervals, the library ended the connection although heartbeats kept
coming.

**Cause.** It keeps two line feeds that it reads together as the start of a frame, and counts no heartbeat until that frame ends.
[The NUL that ends it](stomp-py-loses-the-message-after-a-burst-of-slow-ones.md) comes only before the next frame.

**Fix.** None yet, and none has been tried. A NUL between heartbeats might serve, if it reached the library in a read of its own.

**Test.** `test_pythons_client_does_not_yet_count_heartbeats_after_two_have_gathered`, which is expected to fail.

**Cost.** None.

**Found by** an independent test of the clients.
