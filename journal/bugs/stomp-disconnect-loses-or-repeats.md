# A slow STOMP reader lost or repeated events after its DISCONNECT

**How it showed.** Two subscribers with `ack:auto` sent DISCONNECT while they were behind, and read on. One was reset before its
RECEIPT and lost events. The other got its RECEIPT, and on resuming got everything again.

**Cause.** Two fixed time-outs ended the close while the client was still reading. One closed the socket, whose confirmed
contents the next heartbeat then threw away. The other sent the RECEIPT although the session had not closed.

**Fix.** Both time-outs now count from the last progress, and wait ten minutes for a reader, since TCP shows its progress only
in large steps. The socket stays open while the client still sends heartbeats. If a durable subscription has not closed, the
client gets an ERROR in place of the RECEIPT.

**Test.** `Stomp.AClientThatIsStillReadingAfterItsDisconnectIsNotTimedOut`,
`Stomp.ADisconnectGetsNoReceiptUnlessItsDurableSubscriptionsHaveClosed` and `Stomp.SendsThatAreStillBeingSavedAreNotTimedOut`.

**Cost.** A client that sends DISCONNECT and never reads keeps its connection for up to ten minutes longer, within its tenant's
share.

**Found by** the independent review of `6f17164`.
