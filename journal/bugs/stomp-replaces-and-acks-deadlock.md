# STOMP changes and the ACKs that they needed waited for each other

**How it showed.** A durable subscription with `ack:client` sent 20,000 changes of selector, and never got another frame.

**Cause.** With too many changes unanswered, the gateway stopped reading the socket. Those changes waited for ACKs, which were
in that socket.

**Fix.** A change that finds no room while the subscription waits for an ACK ends the connection with `quota_exceeded`. Reading
on to find the ACKs would mean keeping any number of changes.

**Test.** `Stomp.ChangesThatWaitForAcksNeverStopTheReadingOfThoseAcks`.

**Cost.** A client with ACKs must keep below 16,384 unanswered changes of one subscription, or 4 MiB of them.

**Found by** the independent review of `6f17164`.
