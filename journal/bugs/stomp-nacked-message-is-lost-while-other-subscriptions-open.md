# A message that was rejected with NACK never came again

**How it showed.** A client resumed three durable subscriptions together, sent NACK for one message and cumulative ACKs for the
next four. It got the ERROR that NACK is not supported, resumed, and the message was gone.

**Cause.** The NACK waited for the other subscriptions, and the search for ACKs went on behind it. That search stopped at a NACK
in its own queue, but never looked at the frame that waited. It also passed transactions, unknown commands and bad SENDs.

**Fix.** One function, `check_frame`, finds what is wrong with a frame whatever the state. The search ends at the first frame that
fails it, be that the one that waits or one behind it.

**Test.** `Stomp.NoAckPassesAFrameThatWillBeRefused`.

**Cost.** A frame that is read ahead is checked twice.

**Found by** an independent test of the clients.
