# A RECEIPT came before the refusal of an earlier frame

**How it showed.** The promise check sent three SUBSCRIBEs at once. The first was refused, and the RECEIPT for the second came
before that ERROR. The same could happen between any two frames that went to different sessions, between SENDs, and with an ACK.

**Cause.** The ERROR is the last frame of a connection, and the gateway went on answering meanwhile. The publisher and each session also
answered without regard to each other.

**Fix.** Frames are numbered. One that wants a RECEIPT is not begun while an earlier one is under way elsewhere. An ACK takes effect at once, and
only its RECEIPT waits. No frame after a refused one gets a RECEIPT, and the ERROR is for the earliest that is refused.

**Test.** `Stomp.NoReceiptForALaterSubscriptionComesBefore...`, `Stomp.NoReceiptComesBeforeTheRefusal...`, `Stomp.ReceiptsOfEveryKind...` and
`Stomp.TheErrorIsForTheEarliestFrame...`.

**Cost.** Durable subscriptions that ask for receipts are resumed one after another. One that is held up, as by a failover, holds up the connection's
later frames. SENDs that follow a refused one get no RECEIPT even if they were saved.

**What failed.** A change that waits for ACKs cannot hold up later receipts. A client that waits for the RECEIPT of one ACK, or of a SEND,
before it sends the next ACK would then wait for ever (`Stomp.AChangeThatWaitsForAcksHoldsUpNoReceipt`).

**Found by** the promise check.
