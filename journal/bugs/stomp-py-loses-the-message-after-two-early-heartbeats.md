# Python's STOMP client lost the message after a slow one

**How it showed.** With heartbeats every 4 s, a handler that took 4.6 s never saw the next message, and its next cumulative ACK
covered it.

**Cause.** The library discards a frame if it reads two line feeds before it in one piece. The gateway sent heartbeats at half the
interval, so two gathered well within the interval and a half that the library waits. The line feed after each frame could count
as one too, if a read ended just before it.

**Fix.** Heartbeats go at 95% of the interval, and the first takes the place of the line feed after a frame. Two line feeds now
take 1.9 intervals to gather, by when the library has ended the connection. It waits longer just after connecting, and if
`heart_beat_receive_scale` is raised. A handler that takes two intervals then still meets the library's fault, with any broker
that sends the heartbeats that were agreed. A CRLF for the second heartbeat was rejected, since only version 1.2 allows it.

**Test.** `Stomp.HeartbeatsComeAtTheAgreedRate`.

**Cost.** A client that allows nothing for delay has 5% of the interval to spare, and not half.

**Found by** an independent test of the clients.
