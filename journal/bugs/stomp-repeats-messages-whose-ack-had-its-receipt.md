# Messages repeated although their ACKs had receipts

**How it showed.** After a broker's crash, a durable subscription got messages again whose ACKs had been answered.

**Cause.** The RECEIPT was sent when the ACK was read, and the position was saved later.

**Fix.** The RECEIPT waits until a bookmark is saved. If that is refused, or its answer is behind messages that need further ACKs,
the RECEIPT has `saved:false`. An ERROR would keep a client from ever freeing a full disk, and waiting would hang it.

**Test.** `Stomp.AnAcksReceiptWaitsUntilThePositionIsSaved` and `.AnAcksReceiptDoesNotWaitForFurtherAcks`.

**Cost.** An ACK with a receipt waits for a flush on two brokers, and so do SENDs behind it. The time was not measured.

**Found by** an independent test of the clients.
