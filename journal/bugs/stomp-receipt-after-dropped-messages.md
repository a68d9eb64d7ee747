# A STOMP RECEIPT followed messages that had been dropped

**How it showed.** A subscriber sent UNSUBSCRIBE with a receipt and then DISCONNECT. It got some of the 5,000 events that it was
owed, and then both RECEIPTs.

**Cause.** Once a connection was closing, its queued messages were dropped, but the answers among them were still sent.

**Fix.** A plain subscription's messages go on up to the last receipt that was asked for. If messages have to be dropped, as
after an ERROR, no later change of that session gets a RECEIPT.

**Test.** `Stomp.MessagesGoOnUpToAReceiptAlthoughTheClientHasSaidThatItIsLeaving` and
`Stomp.NoReceiptFollowsAMessageThatWasDropped`.

**Cost.** Such a client must read its backlog before its DISCONNECT is answered.

**Found by** the independent review of `6f17164`.
