# A resumed consumer stalled on its last ACK while a site was down

**How it showed.** The ACK that left nothing outstanding got no RECEIPT, and DISCONNECT got an ERROR after 20 s.

**Cause.** Resuming is a change, even with the same selector, and a change needs every stream. Receipts and closing waited for it.

**Fix.** If that change alters nothing and its SUBSCRIBE wants no receipt, later receipts do not wait for it. A subscription that
is left waits for it until no message has come for a second, and then closes with a bookmark. Leaving the change out was rejected,
since its answer is what lets an old bookmark go.

**Test.** `Stomp.ResumingASubscriptionAsItWasHoldsBackNeitherAnAcksReceiptNorLeaving`.

**Cost.** None. A SUBSCRIBE that does want a receipt still waits, since that says that no earlier message is missing.
So does [leaving with `ack:auto`](stomp-unsubscribe-receipt-comes-before-the-backlog.md).

**Found by** an independent test of the clients.
