# A STOMP connection that had been reset stayed for ever, and so did its SENDs

**How it showed.** A client resumed a durable subscription with `ack:auto`, sent a SEND, and closed its socket with a message still
unread. The SEND was not published, and the connection stayed until the gateway had something more to write to it.

**Cause.** The SEND waited for the SUBSCRIBE, and that for the client's TCP to acknowledge the message. A socket is not read while a frame waits.
All the output had been written, so no call could report the reset. The gateway asked the socket for its error only after the end of the input.

**Fix.** It asks whenever the socket is not being read (`Connection::track_delivery`).

**Test.** `check_that_a_reset_is_noticed_while_a_send_waits_behind_a_subscription` in `stomp_test.py`.

**Cost.** One more system call each time that such a socket is polled.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
