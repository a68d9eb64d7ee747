# ACKs were stuck behind a frame that was waiting for them

**How it showed.** By reading, and then in a unit test. A client sends a SEND for which the stream's disk has no room, then a SUBSCRIBE with
a receipt, and then the ACKs that would free the room. The ACKs were never read. During any other outage of the stream they were held up until it ended.

**Cause.** To [keep receipts in order](stomp-receipt-overtakes-a-refusal.md), the SUBSCRIBE waits for the answer to the SEND, and a frame
that waited stopped the reading of its connection.

**Fix.** While a frame waits and a durable subscription has unacknowledged messages, the gateway reads on. ACKs take effect at once, and other
frames are kept for their turn (`ProtocolHandler::look_for_acks`). The search stops at a NACK. At first it did not, so a later cumulative ACK
confirmed the message that the NACK had rejected (`Stomp.NoAckPassesANack`).

**Test.** `Stomp.AcksPassTheFramesThatWaitForAnEarlierSend` and `Stomp.TheSearchForAcksKeepsLittleAndRefusesNoFrameOutOfTurn`.

**Cost.** Such a connection may hold about 64 KiB more of frames, and one frame beyond that. They count toward its tenant's buffers.

**What failed.** The search has to end somewhere, or nothing would hold back a fast publisher. A client that puts more than that between the waiting
frame and its ACKs is held up as before. A second connection for its SENDs avoids it.

**Found by** a developer who was reading the code.
