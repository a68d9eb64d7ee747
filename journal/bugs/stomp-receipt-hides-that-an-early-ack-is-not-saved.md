# The RECEIPT of an ACK that skipped a message did not say that it was not saved

**How it showed.** With `client-individual`, the ACK of the second message got a plain RECEIPT while the first had no ACK. Both
would come again.

**Cause.** A position covers only what is acknowledged without a gap. This ACK did not move it, which was taken to mean that it
was saved.

**Fix.** The RECEIPT has `saved:false`. Holding it back would hang a client that waits for it before acknowledging the earlier
message.

**Test.** `Stomp.TheReceiptOfAnAckThatSkipsAMessageSaysThatItIsNotSaved`.

**Cost.** None.

**Found by** an independent test of [the earlier fix](stomp-repeats-messages-whose-ack-had-its-receipt.md).
