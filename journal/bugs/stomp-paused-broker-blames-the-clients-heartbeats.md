# A broker that had paused ended a healthy STOMP client for its silence

**How it showed.** A broker was stopped for 2 s while it held back a fast publisher. On waking it sent "the client's heart-beats have
stopped", although megabytes from that client were in the socket.

**Cause.** A socket is not read while a frame waits. If the frame could go on in the first turn after the pause, the connection wanted
input again when the deadline was checked, and the whole pause counted as the client's silence.

**Fix.** A client is never taken for silent while its bytes are waiting in the socket.

**Test.** `Stomp.AClientWhoseBytesAreWaitingInTheSocketIsNotTakenForSilent`.

**Cost.** One system call when a deadline has passed.

**Found by** an independent tester of the clients.
